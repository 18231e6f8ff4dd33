# After a disk stall, a mirror released the lock of its cache directory while it still wrote there, or never.

A model read it from the code. Both showed on real processes whose sync of the snapshot was delayed.

**Causes.**
- A `close()` that [gave up](bug-close-waits-for-stalled-cache-disk.md) released the lock after the log's tasks, but the snapshot runs on another pool. It renamed its file 15 s later.
- A restart after an `OutOfMemoryError` stops the loop after 1 s, and the release waited for a step on that loop. No mirror could write the cache until the JVM ended.

**Fix.** Both cases start no further task, and the worker that ends last releases the lock, without the loop.

**Tests.** `SlowCacheDiskTest.abandonedSnapshotKeepsTheLockUntilItsLastTaskHasEnded`, `CacheLockTest`.
