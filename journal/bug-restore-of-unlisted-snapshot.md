# `restore` of a snapshot that the catalog beside it did not list restored other rows.

A model checking the backup's fixes found it, also in 0.4.0.

**Cause.** `RestoreCommand` took only the revision from the file's name, and loaded that state from the catalog. No other command reads a snapshot file by its path.

**Fix.** It compares the file's manifest with the catalog.

| File | Result |
|---|---|
| Listed, with the catalog's cluster and the revision of its name | The catalog's state, as before |
| A listed name, but missing or unreadable | The same, from an earlier snapshot and the segments |
| Of another cluster, also under a listed name | The file's own rows |
| Any other of the same cluster | `PRECONDITION_FAILED`. Restoring it alone would drop the catalog's later revocations and skipped revisions. |

**Cost.** A snapshot that [a killed run left](backup-run-ids.md) is refused too. `restore DIR --revision` selects its state.

**Tests.** `ContinuousBackupTest.unlistedSnapshotBesideACatalogRestoresItsOwnRows`, `unlistedSnapshotOfTheSameClusterIsRefused` and `catalogSubstitutesOnlyForAListedSnapshot`.
