# A continuous backup that filled its disk within one snapshot interval could free no space.

A model filled a disk of 24 MiB with the commits of one interval, for a store of 2 MB. A restart with `--retention 1s` deleted nothing, and the backup never continued.

**Cause.** Segments expire only after a later snapshot, and a full disk cannot take one.

**Fix.** A snapshot is also due once the segments after the newest one exceed the free space, while a snapshot still fits. A new segment starts with its download, so that all earlier ones can expire.
Deleting the segments before a new snapshot exists was rejected without a trial: it would destroy the only copy of the latest state.

**Cost.** One more snapshot each time the free space halves, and one query of the free space every 200 ms.

**Limit.** A disk that another program fills at once, or that 0.6.0 has filled, with one snapshot, still needs free space for a second.

**Test.** `ArchiveFilesTest.diskThatFillsWithinOneSnapshotIntervalIsFreedByALowerRetention`.
