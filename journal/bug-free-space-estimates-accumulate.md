# Deletes were refused on an almost full disk that had room for them.

A model testing quotas found it: with 2 MiB free, concurrent deletes of single rows were refused while most of that was still free, and until the leader restarted.

Cause: `FreeSpaceBudget` charged each commit 512 bytes for a log entry of its own, and forgot a charge only when the reported space fell by as much.
Commits that share an entry log far less, so the excess stayed, in the total and in the prefix's share.

Fix: when a batch is proposed, its size replaces the estimates of its commits.

Rejected, not tried: forgetting the charges after some seconds. A voter that lags has not logged them yet, and would run out of space.

Cost: one comparison for each batch, unless a disk is almost full.

Test: `WriteRestrictionTest.commitsThatShareALogEntryAreChargedItsSize`.
