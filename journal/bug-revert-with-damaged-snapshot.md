# `revert` failed on a damaged snapshot for which an earlier one could substitute.

A model testing the operator's tools changed one byte of the newest snapshot: `export` succeeded, and `revert` gave `CORRUPT_DATA`. The
revert had its own choice of a snapshot, by length. Both now use `ArchiveReader.readSnapshotFor`, and each attempt starts from a new plan.

Test: `RevertTest.earlierSnapshotSubstitutesForADamagedOne`.
