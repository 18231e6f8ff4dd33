# `revert`, `export` and `restore` failed on an unreadable backup file that the request did not need.

A model checking the backup fixes denied access to a snapshot or a later segment, and injected EIO. The substitution of an earlier snapshot caught only
checksum failures. For `revert`, denied access was a regression: the length check that an earlier fix had removed also opened each file.

`ArchiveReader` and `BlockCodec` now treat an `IOException` like damage when they choose a snapshot or read past the required revision.
If no snapshot is usable, the first failure is reported unchanged.

Test: `RevertTest.unreadableFileCostsOnlyTheRevisionsThatNeedIt`.
