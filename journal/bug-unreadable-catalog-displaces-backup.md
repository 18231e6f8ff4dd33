# Open: an unreadable earlier catalog makes a running backup move its current one away.

A model checking the backup's fixes put one back as root. Revisions after it could no longer be restored, although their files remained. It is a regression of 2c19a667.

**Cause.** A catalog that denies access counts as another backup's, so the writer moves its own to `displaced-*`.

**Untried fix.** Keep the own copy unless the other catalog is readable. That must still protect [another user's backup](bug-late-mount-destroys-backup.md).

**Test.** The expected failure `ArchiveFilesTest.unreadableEarlierCatalogCostsNoSavedRevision`.
