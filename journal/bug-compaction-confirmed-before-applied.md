# A follower could confirm an etcd `Compact` and then still start a watcher below it, which fits the one failure of `EtcdDifferentialTest`.

That failure (seed 4, in the watch comparison, at a load average of 100) left only half of its output, so it cannot be matched line by line. A model tested
[the inferred cause](etcd-api.md#the-comparison-with-etcd):

| Build, with seed 4 and 2,000 requests | Result, one run each |
|---|---|
| The follower replies without waiting for the compaction | Passed, at a load average of about 120 |
| The same, and it sees each compaction 1 ms late | Failed in the watch comparison, for watcher 17: the one that the test creates right after the first compactions |

So that race produces this failure with this seed. Another cause is not excluded.

The earlier fix was incomplete. It waited for a linearizable read and ignored its failure, so a follower that was 2 s behind still replied first.
`MonotonicRevision` now records each compaction that the node confirms, and reads and watchers use the higher of that and the replicated revision. No wait remains.

Test: `EtcdMonotonicityTest.nodeRefusesCompactedRevisionsBeforeItHasAppliedTheCompaction`, which blocks the follower's core loop.
