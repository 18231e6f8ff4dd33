# A majority of intact voters elected no leader, beside two learners or after 64 starts.

Three known issues of 0.5.0 had one remedy, `vouch`, which was about to go. In each, a rule that fences [former hosts](identity.md) counted a healthy node against the election.

| Trigger | Found by | Cause |
|---|---|---|
| Two learners are stopped, as after `member add` commands that timed out | A model testing the nodes | Each silent learner after the first counts as a voter that refuses, because it may have been promoted. |
| A membership entry reaches two learners and no running voter | A model testing the operator's tools | The same: they refuse the pre-vote, and cannot win themselves. |
| A node misses its admission, and then starts 64 times without a leader | Seeds 9003382 and 9000327 of `RaftSimulationTest` | Each start added to the lineage and displaced the admitted incarnation. The peer whose log named it then superseded an intact disk. |

## Learners

| Option | Verdict |
|---|---|
| Disregard every learner | Unsafe. The voters then see what former hosts see after their cluster has moved and promoted both. `membership.pml` fails without `COUNT_LEARNERS`. |
| Refuse an unreachable node while a learner is unreachable (0.5.0) | Covered only timeouts, not two learners that ran and then stopped. Deleted. |
| A learner grants despite a longer log, unless that changes the membership (0.5.0) | Covered only ordinary entries. It grants only while its own last pre-vote missed a member, or it would keep itself from winning a cold start. Kept for clusters that still have several learners. |
| One learner at a time | Chosen. The election rule stays, and never has a second learner to count. |

The price: a cluster with a permanent learner must promote or remove it before it replaces a voter. `member replace` of the learner itself removes it first, and
can be repeated after a timeout. We answer `PRECONDITION_FAILED` and not `NOT_READY`, with which the command would wait its whole 600 s beside a permanent learner.

A leader can no longer create two learners, so the tests format such clusters: a third of the random runs start with two.

A configured node that the log does not know still counts as a voter that refuses. That is [the rule](identity.md#who-may-have-become-a-voter), and starting it ends the wait.

## Starts

| Option | Verdict |
|---|---|
| A longer lineage | A restart loop reaches any length, and a state file has 4 KiB. |
| Record an incarnation with its first cold-start vote, or before its first response to a leader | Chosen. These are the two ways in which a log learns one, so the other starts were never asked about. |

An admission now waits for one more sync, which used to happen at the start. The lineage can still overflow if 64 starts in a row each cast a cold-start vote or
answer a leader, and none receives its admission.

## Evidence

Both seeds failed before the change of the lineage and passed after it. That proves little, because the change shifts the timing of a seed, so
`LineageTest.rebootLoopAfterAnInterruptedColdStartSupersedesNoDisk` has the scenario. `raft/model/lineage.pml` fails without `RECORD_ONLY_WHEN_SEEN` and without
`RECORD_WITH_COLD_VOTE`. `ElectionLimitsTest` has both triggers with learners, which were expected failures.
