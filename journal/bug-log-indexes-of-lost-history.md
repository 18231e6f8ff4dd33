# Log indexes of a lost history hid later compactions and revocations

**Found by** a model that read the code, and reproduced by the tests below. A lossy recovery uses the log indexes of the lost entries again.

| Stored index | Result | Fix |
|---|---|---|
| The file `compaction`, on a node that had lost its checkpoint | The node ignored each compaction below that index, and `compact` timed out | A point is written only once a checkpoint covers it, so a start erases one beyond its checkpoint |
| The most current list of revoked nodes in an `AdminClient` | A client that outlived the recovery ignored later revocations of nodes | Lists of different clusters are ordered by revision. Within one, the term now precedes the index: the longer log of a deposed leader had the same effect. |

A node whose checkpoint is intact cannot have such a point, because `recover` refuses to lose a commit that a remaining node knows to be saved.

The other stored positions were read and need no change: `commit-hint` counts only if the log contains its index with its term, markers belong to one cluster id,
a client forgets its term when it follows a recovery, and a node's other indexes end with its restart.

**Tests.** `RecoverCommandTest.compactionOfALostHistoryHidesNoLaterOne`; `RevokedNodesTest.revocationAfterALossyRecoveryCountsAtALowerIndex` and `longerLogOfADeposedLeaderHidesNoRevocation`.
