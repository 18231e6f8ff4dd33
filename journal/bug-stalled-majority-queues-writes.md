# A leader accepted writes while no majority could store them

A model testing the core found it on real processes, in two forms. With `fdatasync` blocked on both followers of three nodes, ten puts begun
15 to 35 s into the stall ended with `OUTCOME_UNKNOWN`, and all took effect after 45 s. With one follower crashed and the other downloading a snapshot,
five etcd puts did the same. Both break P9.

**Cause.** Check-quorum counts responses, and a follower responds without waiting for its disk. Nothing else limited the age of the open batch.

**Fix.** `SyncProgress` records when each voter last had every committed entry, and had synced more or had nothing left to sync. After 1.8 s without that
from a majority, the leader pauses the commit scheduler, through which every write and background job passes. After 3.6 s the scheduler refuses what is queued
with `NO_QUORUM`, which the Java client no longer repeats. A client of 0.6.0 repeats the write until its timeout, so it is never late either.

| Option, judged by reasoning | Why not |
|---|---|
| Resign | It ends the reads that a stalled majority still confirms, and no successor can be elected without syncs. |
| Close the commit pipeline | Proposed writes would become unknown, and the topology would name no leader, so no client could connect. |
| Time only the oldest uncommitted entry | An idle leader would accept writes although it knows that its only follower is downloading. |
| Refuse at 1.8 s | A stall of 3 s would fail writes that succeed today. |

**Cost.** A write of the first 1.8 s is still accepted and may commit late, as P9 allows. In an idle store, that time starts with the first write after the disks stall.
A majority whose every sync takes over 3.6 s now refuses some writes. Each flush of the leader computes one more majority value; that was not timed.

**Regression.** A model that checked the fix removed one follower under steady writes, while the other's syncs took 50 ms longer: 52 to 117 puts failed with `NO_QUORUM`.
A voter that always syncs behind the commit index shows no progress, so the new majority's stall was at once as old as that lag. The leader now keeps the latest progress time of any majority
in its term, so a stall begins no earlier than the last progress of the old majority. A crash did not show the fault, because the crashed voter's last progress still counts.
Counting every sync as progress was rejected untried: a follower that catches up would again let writes queue. `StalledQuorumTest` covers a trailing follower and a trailing leader, with a removal and with a crash.

**Tests.** `StalledQuorumTest`, and `MajorityLossTest.writesAreRefusedAndReadsAnsweredWhileTheDisksOfAMajorityAreStalled`.
