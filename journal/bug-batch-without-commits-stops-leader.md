# Bursts of rejected commits on an otherwise idle cluster stopped one leader after another.

A model checking [the record of etcd deletes](bug-revert-after-empty-etcd-delete.md) found it with repeated deletes of absent keys, and then in 0.4.0 with inserts whose guards fail.
The leader exited with a `NullPointerException`.

**Cause.** `MirrorLagMonitor` assumed that each batch of 8 KiB has a new revision. Fences can fill one that has no commit. If a large batch over 4 s earlier had the same revision,
the monitor kept the old time, expired it and read the first entry of an empty map.

**Fix.** It ignores batches without commits, which no mirror receives.

**Test.** `EtcdDeletionTest.leaderContinuesAfterLargeBatchesWithoutCommits`.
