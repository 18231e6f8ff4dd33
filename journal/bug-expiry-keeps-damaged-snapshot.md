# A continuous backup expired its last good snapshot, kept a damaged one and reported no loss.

A model testing the operator's tools changed one byte of the newer of two snapshots. After the older one expired, the backup exited without
a gap, and `export` gave `CORRUPT_DATA`. The writer judged files by their length only.

It now reads every chunk of the new base snapshot before it deletes anything. At its start and stop it reads the files that the last revision
needs. A damaged file counts as lost, which makes a new snapshot due, and is read again each minute in case a good copy has replaced it.
That also fixes a last segment that stayed lost if it was missing at the start and then put back.

Cost: one read of a snapshot in each interval, during which batches continue but the catalog is not saved. Start and stop take the time to
read one snapshot and one interval of commits. Damage to other files is still found only by the request that needs them.

Tests: `ArchiveFilesTest.expiryKeepsTheSnapshotThatSubstitutesForADamagedOne`, the two after it, and
`ContinuousBackupTest.stoppingWithADamagedSnapshotIsAnError`.
