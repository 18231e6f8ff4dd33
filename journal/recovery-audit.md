# An independent test of `recover` and of one history

A model that had written none of the code listed the promises of [recover](recover.md), [epochs](one-history.md) and the rules on copies, and tried to break them.

## Method

`journal/drivers/recovery-audit/NAME`, from a built checkout, starts real nodes. Two mirrors and a `StoreClient` record each attempt's id, each result, each read and each listener call.
Every commit inserts a row that nothing changes later, so the final rows show exactly which commits were kept. The check requires that:

- no saved commit is lost, unless the preview said so or a disk was rolled back;
- a process fails with `HISTORY_MISMATCH` exactly if it received a lost commit, and otherwise ends with the store's rows;
- no read goes back, and no saved commit's revision is seen for another commit;
- a refused write takes no effect, and each sampled id resolves in agreement with the rows.

A power loss is SIGKILL and the deletion of the markers, so unsynced writes survive. The simulation drops them.

## Finds

| Find | Cause | Today |
|---|---|---|
| One node on the directory of a recovered copy stopped the healthy original for good (`node-on-recovered-copy`) | A node believed any peer that named its cluster as a predecessor | The successor must have a leader, and have removed the node |
| A process that had followed one recovery of a cluster accepted a second recovery of it, without the first one's commits | It compared the second only with the old cluster's state | It compares the last cluster that it has followed; `ProcessHistoryTest` |
| `ready` failed at once with `CLUSTER_MISMATCH` while the nodes started beside an absent one | Commands took any two cluster ids for a final answer | As for other clients, that needs an answer from every endpoint |
| The disk of an exact clone with more elections becomes the source, and an intact majority retires its files | Raft's order of logs assumes one history | Refused: the command compares the epochs of all logs first |
| If the source was lost before it replicated, a repetition chose an older disk or asked for a backup, and ignored the retired log | A node reported only its current log | It reports its retired logs too, and a more current one refuses the run |
| An absent node whose identity is revoked does not exit | It may not ask for the successor's status | A known issue. Telling it more would answer a revoked identity, and it must stay stopped anyway. |
| A member with a disk from before the recovery never catches up (`member-on-old-disk`) | It looks like the original beside a recovered copy | A known issue: joining by itself would discard the original's data. It must be emptied. |
| A copy that was recovered as a sole voter stops the original's nodes | They see exactly what an absent majority sees, which must stop | A known issue. No data is lost. `RecoveryOutageTest` has these three. |

The first find needed a `compact`: without a checkpoint, a node without a leader does not know its predecessors, and the first attempt passed.

For the clone, comparing revisions catches only a shorter clone, and a history hash is gone after a compaction. So each node reports the [epochs](one-history.md) of its whole log.
The run is refused if the source lacks a revision that a node knows to be committed, or that most voters hold, which covers lost commit hints. Within one history the first never happens,
and the second only in the case of figure 8 of the Raft paper. Following the majority was rejected: most disks may be the clone's. Logs without epochs are compared only by their revisions.

A retired log is refused instead of moved back, because that move would need its own crash-safe stages. Retiring only after the copy was rejected too: a node cannot hold two logs.

## What held

| Driver | Runs | Faults |
|---|---|---|
| `recover-fuzz SEED` | 17, seeds 1 to 17 | Two power losses each on 3 or 5 nodes, with absent nodes and rolled-back or empty disks. Three concurrent commands, or a command or nodes killed during it, or one more node lost. Absent nodes return. |
| `healthy-churn SEED` | 2, with 22 faults each | Transfers, crashes, pauses of nodes and clients, empty, copied and rolled-back disks, compactions. No `HISTORY_MISMATCH` occurred. |
| `cache-after-loss` | 2 | A recovery with a loss, and a rollback of all disks; then a restart from a cache directory with lost commits |
| `tools-across-recovery` | 2 | The build of a unique index of 150,000 rows in the tail, with a running `watch` and continuous backup, with and without a loss; then a restore |
| `from-0.5.0` | 2 | Plain and vouched directories that were recovered before they had a leader on 0.6.0, with a mirror of 0.5.0 |
| `tls-recover` | 1 | Revoked identities and roles, two added nodes, and a cold start |
| `copy-recovered` | 2 | Copies at other endpoints beside a running or stopped original |
| `half-damaged` | 2 | Half of 2 or 4 disks emptied; the nodes elect a leader, as `recover` assumes |
| `retired-directory` | 1 | A second recovery from retired files |
| `RandomRecoveryTest` | 900 seeds once, 40 in the suite | Overlapping runs with different absent nodes, killed runs and power losses, in the simulation |

**Wrong alarms.** The first check took a renumbering, which is one commit of many rows, for a reused revision (seeds 1 and 2). It also expected ids to resolve after a compaction
although their client had received the result, and compared a mirror with the store while other clients still wrote.

**Wrong guesses.** A barrier right after a recovery might miss the permits of the old cluster: a new leader waits out unknown issuers. A mirror might serve a snapshot above the revision that
its process has recorded: a copy is served only after a probe at or above its revision.

## The tests that replaced those of `vouch`

| Test | Was less strict | Today |
|---|---|---|
| `RecoveredRevisionTest`, `RecoveredTailTest` | A refusal needed only the words "revision N", which a timeout has too | The code and the sentence are checked |
| `EtcdRecoveryTest` | It compared the compaction revision only with the node's own report | Also with the revisions that the client received |
| `DisasterRecoveryTest` | It no longer waits for a snapshot after the skip | Rightly: only clients before 0.5.0 needed it |
| `RowRenumbererTest` | No counterpart runs at the highest `max-commit-bytes` | Rightly: a renumbering's commits have a fixed size |

A second model compared the remaining ones with 3261f577.

| Test | Was less strict | Today |
|---|---|---|
| `RepeatedVouchRun` | Only one absent node returned, without a power loss, further elections or clock steps | `RecoverCommandTest.nodesOfALostRecoveryReplaceNoSavedCommit`; `AbandonedLogTest` for data of 0.5.0, which failed |
| `ElectionLimitsTest` | Its two cases with two learners had only one, so nothing showed that `recover` ends that outage | Both run on a cluster with two learners again |
| `MirrorSyncTest` | No recovery ran behind half-open links | `MirrorIsolationTest` |
| `ClusterConnectionsTest` | No scripted leader lacked the seen revision | Restored; that leader now stays refused |
| `RevocationListTest` | The test itself made the quorum reads, and no handshake tried to remove a name | The three cases of isolation run with a mirror's own probes. The bound is 2 s instead of two ticks, because `identity revoke` now waits that long. |
| `WriteRestrictionTest` | A range of 2 MiB replaced exact counts | Exact counts |
| `ArchiveFilesTest` | An earlier catalog was not checked against revocations and expiry, and a refused run not for changed files | Three checks restored |
| `ContinuousBackupTest` | `--time` never named the exact time of a commit | Restored |
| `StreamFailoverTest` | No hour passed in the listener | `BlockedFeedTest` |
| `EtcdAmbiguousRevisionTest` | The create revision was compared only with the mod revision | It must also exceed the tail |
| `SilentLinkTest`, `FailoverTest`, `ColdStartTest` | | As strict. The cases that called `vouch` are in `RecoverCommandTest` and `RecoveryPlannerTest`. |
| `RestoreDetectorTest` | | It decided when to follow a restore, which no client does now: `OneHistoryTest`, `FailoverTest` |

The Python drivers named here are in commit 0aaf42b1: `git restore --source 0aaf42b1 journal/drivers` restores them.
