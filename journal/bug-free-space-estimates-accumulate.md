# Deletes were refused on an almost full disk that had room for them.

A model testing quotas found it: with 2 MiB free, concurrent deletes of single rows were refused while most of that was still free, and until the leader restarted.

Cause: `FreeSpaceBudget` charged each commit 512 bytes for a log entry of its own, and forgot a charge only when the reported space fell by as much.
Commits that share an entry log far less, so the excess stayed, in the total and in the prefix's share.

Fix: when a batch is proposed, its size replaces the estimates of its commits.

Wrong guess: that this was the only cause. The case still failed, after 17,777 deletes with 1,768 KiB free: their prefix had used its share of what may be logged
while a checkpoint is overdue, and that checkpoint could not fit. A node whose checkpoint fails on an almost full disk now ends that wait at once instead of after 45 s.
The free space still bounds the log.

Rejected, not tried: forgetting the charges after some seconds. A voter that lags has not logged them yet, and would run out of space.

Cost: one comparison for each batch, unless a disk is almost full.

Tests: `WriteRestrictionTest.commitsThatShareALogEntryAreChargedItsSize`, `OverdueCheckpointTest.deletesThatFitDoNotWaitForACheckpointThatDoesNot`.
