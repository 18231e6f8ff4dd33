# Open: `restore` of a snapshot that the catalog beside it does not list restores other rows.

A model checking the backup's fixes found it, also in 0.4.0.

**Cause.** `RestoreCommand` takes only the revision from the file's name, and loads that state from the catalog.

**Untried fix.** Do so only if the catalog lists the file.

**Test.** The expected failure `ContinuousBackupTest.unlistedSnapshotBesideACatalogRestoresItsOwnRows`.
