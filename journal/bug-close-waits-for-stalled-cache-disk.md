# `Mirror.close()`, and a failing `connect()`, never returned while the disk of the cache directory was stalled.

A model testing the client library read it from the code, and a simulation confirmed it.

**Cause.** Closing waited for the load, the log and a missing snapshot without a timeout.

**Fix.** It gives up after 30 s in which no task of the cache has ended. A fixed timeout would have cut off the first snapshot of a large copy. The lock is [released](bug-cache-lock-after-stalled-disk.md) when the disk
recovers. `SystemEnvironment.close` then waits up to 30 s for each of the two blocked pools, as for any other thread.

**Tests.** `SlowCacheDiskTest`: `closeEndsIfTheDiskStallsAndUnlocksItLater`, `connectFailsIfTheLoadStalls`, and `closeWaitsForASnapshotThatAdvances` against the opposite mistake.
