# Bulk deletes at the disk quota filled the file system, and a majority exited

A model testing fleets found it. Three nodes, each on a 200 MiB file system, were loaded to their quota of 80 MiB with rows that had four
indexes on a compressible field of 400 bytes. While a `BulkWriter` deleted the rows, two nodes exited with `No space left on device`.

A delete logs each removed index entry uncompressed, and only a checkpoint frees the log. The leader admitted shrinking commits at any
rate, while the checkpoint waited for its slot and was paced.

A node's checkpoint is now overdue while its headroom is used up and the checkpoint would free over an eighth of the quota. The node stops
pacing it, and reports that in `QuotaDetails`. Meanwhile the leader answers `OVERLOADED`, except to commits of up to 64 KiB and 1 MiB for
one key prefix. With four and eight indexes, the job then peaked at 121 to 127 MiB.

The cost is a slower job, whose smaller commits can also use up that 1 MiB. With a quota lowered to 16 MiB under 38 MiB of data, on busy CPUs,
`deletePrefix` took 117 s for 86,626 rows, and 38 of 100 concurrent single deletes got `OVERLOADED`.

Rejected by reasoning:

- Waiting until the use is below the headroom. If the checkpoint alone exceeds it, deletes would be refused forever.
- Pausing the scheduler. That also stops accepted commits and the resolution of unknown outcomes.

At first a node stopped reporting after 45 s, so a slower checkpoint left the log unbounded again. The 45 s now run only while the checkpoint
fails or waits for a download, or the node's log is stalled. A job that has waited for a minute fails with `OVERLOADED`, and can be run again.

Limits: while checkpoints fail, the log may grow until the disk is [almost full](bug-full-disk-after-restart.md), because only deletes can make a checkpoint fit again. Nodes of 0.4.0 send no such report.

Tests: `WriteRestrictionTest.overdueCheckpointDelaysLargeDeletesButNotSmallOnes` and `smallDeletesAreBoundedForEachOverdueCheckpoint`,
`CheckpointPacingTest.overdueCheckpointIsNotPacedAndEndsTheWaitEvenAboveTheQuota`,
`DiskFailureTest.waitForAnOverdueCheckpointTimesOutIfItKeepsFailing`, `QuotaRulesTest.overdueCheckpointCountsOnlyOnAConnectedNodeWhoseLimitApplies`.
`DiskFailureTest.deletesKeepWaitingForASlowCheckpoint` covers a slow checkpoint, and `OverdueCheckpointTest` a follower's report.
