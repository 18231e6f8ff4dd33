# After a `recover` with an absent node and a rolled-back disk, a barrier confirms the revision of a lost commit. Open.

A model found it while testing [`recover`](recover.md). Node A stops with an unreplicated put at revision r. B and C elect a leader, and save a revocation at r.
C is then destroyed, and B returns with a disk from before that election. The recovery keeps A's put, and `readAtLeast`, the barrier and `resolve` confirm r.

**The loss has no fix, and the confirmation none that keeps a promise.** A and B have the same disks, and no markers, in two executions:

1. A and C saved the put at r and the client was told so. Before B received it, all lost power, and C was destroyed. Revision r must be confirmed.
2. The sequence above, with a reboot of A. Revision r must be refused.

| Remedy | What it breaks |
|---|---|
| Refuse the tail whenever a node is absent | In execution 1, the documented case, saved commits get `HISTORY_MISMATCH` and their ids `OUTCOME_EXPIRED`. After a power loss that is up to every commit since the last checkpoint. |
| Refuse only the part of the tail that is not on a majority of the disks | The same for r in execution 1, where it is on one remaining disk. It is also insufficient, because a rolled-back B can copy the put from A before the recovery. |
| Refuse the tail if a remaining node has rebooted | Both executions have that, as does every power loss. |
| Save a commit on all voters before confirming it | The tolerance of one failure |

The first two would trade a wrong answer after three faults for refusals in every recovery. A process that saw the lost commit is refused in any case, and a guard on r fails.
An operator who knows that a disk was restored can empty it first: the recovery then has no intact majority, and refuses r.

Test: `RecoveredTailTest.rolledBackMajorityRefusesTheProcessButNotItsRevision` is an expected failure.
