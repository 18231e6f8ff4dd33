# An unreadable earlier catalog made a running backup move its current one away.

A model checking the backup's fixes put one back as root. Revisions after it could no longer be restored, although their files remained. It was a regression of 2c19a667.

**Cause.** A catalog that denies access counts as another backup's, so the writer moves its own to `displaced-*`. Nothing revised that guess once the catalog was readable.

**Fix.** `CatalogFile.readCatalog`, which every reader and each start use, prefers a displaced catalog that is a strictly later one of the same backup and whose data files stayed.
The running backup still exits, and starts again once it may read the catalog. An operator who deletes that catalog instead must copy the displaced one back.
On real processes, with `compact` before the restart, the old build exported an earlier row and recorded a gap. The new one kept every revision.

| Rejected option, by reasoning | Why |
|---|---|
| Keep the own copy beside the unreadable one | Root still reads the earlier `catalog` first, and both copies can be replaced. |
| Rename the unreadable catalog and continue | It displaces [another user's backup](bug-late-mount-destroys-backup.md). |

**Tests.** `ArchiveFilesTest.unreadableEarlierCatalogCostsNoSavedRevision`, `unreadableCatalogOfExpiredFilesCostsNoSavedRevision`, `displacedCatalogHidesNoLaterRevocationOrExpiry`,
and the control `displacedCatalogHidesNoLaterCopyOfTheSameBackup`.
