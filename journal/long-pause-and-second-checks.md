# A long pause, and second checks of late fixes

## Problem

No fault test paused a mirror for longer than seconds, and several fixes had been tested only by their authors. A tester who wrote none of them ran these on real processes.

## A pause of ten minutes

`journal/drivers/pause-mirrors` at 9eaee297 suspends a full and a partial mirror for 600 s. Meanwhile three nodes take 50,000 commits, revoke 18 grants a second, change their leader and compact.
One reader of each mirror is inside its callback when the signal arrives.

| Figure | Full | Partial |
|---|---|---|
| Reads that returned a revoked grant, or an unmirrored key as absent | 0 | 0 |
| Refusals after `SIGCONT` | `STALE` | `STALE`, and `OUT_OF_SCOPE` for the unmirrored key |
| Time until reads succeeded, with a reload | 6.8 s | 4.4 s |

From the second minute to the tenth, each node's rows stayed between 80 and 105 MB, and its resident memory grew by at most 9%. The compaction freed the log in spite of the two open connections.

## Fixes

| Fix | Other inputs | Result |
|---|---|---|
| b0eba210, defaults of `Properties` | Two levels, in a list, as the root, declared as `Object` | Refused. A default behind a value that is no `String` was still lost; fixed in 74da9e7d |
| eeedb860, untyped keys | 19 kinds of key, wildcards, nested maps, views of sorted maps | Refused or exact, except for [parts of a set's element](typed-round-trip.md); fixed in 74da9e7d |
| 88a3a306, an import's resume line | A recovery that loses its rows, followed by more rows, a bad row, `SIGINT` or the end of input; a replaced store | No `--from-line` was advised. The message still starts with the line at which it failed |
| 11e8ae0a, etcd writes without a leader | Puts, deletes, transactions, compactions and leases, on a former leader and a follower, with the others killed or paused | Refused and never applied. All but one put (1.6 s) took at most 0.2 s; `etcdctl` takes 4 s for lease calls, presumably in retries. Writes waited through two failovers |
| 170b32ef, a feed's cluster | All three members replaced, and then another cluster on every configured endpoint; three kinds of client | Old and new feeds had each commit, and none of the other cluster |
| a1e594d3, a stopping node | 76,000 scoped requests of seven kinds during six stops | No logged exception. The race was not shown to occur without the fix |
| 107987b6, a limited certificate | `FrameFuzzer.java` over TLS: 15,000 messages, beside mixed commits, drops of a wider index and a restart | No reply had a marker of other keys, indexes, schemas, authors or keyspaces. With an admin's certificate, six types of reply had one. The search does not find numbers, such as counts |

## Tests that earlier changes had loosened

| Test | Review |
|---|---|
| `MirrorRestartTest.newSnapshotsBoundTheLog` | Its 60 s follow the design, but nothing showed a prompt snapshot afterward. A new case does, within 2 s. |
| Two cases of `RetentionTest` | Their ten keys keep the bound of a small store exact. That of a large store had no upper limit in any test. Our first limit passed with the bound doubled, so it was tightened. |
| `CheckpointTriggerTest` | As strict for the new rule: both clamps, the rate, the quota and a second interval. |
| Two absent-node cases of `RecoverCommandTest` | They again read through each node, by the etcd API's linearizable view and by a new mirror. One first shows that these reads find the commit that is later lost. |

| Deleted test | Replacement, compared by its cases |
|---|---|
| `AbandonedHistoryTest`, `NoAbandonedHistory`, `RepeatedVouchRun` | `DivergenceTest`, and the two cases above. An absent node no longer rejoins, by design. |
| `ClusterFloorTailTest`, `RestoreDetectorTest` | `ProcessHistoryTest`, `OneHistoryTest`, `ClusterBindingTest` and `RecoveredRevisionTest` |
| `RowRenumbererTest` | `RecoveredTailTest`, with a quota, rows above the commit limit and a lost leader. No commit triggers a renumbering now. |
| The tests of setterless and unwritten members, and `FailureTest` | No fault tests. `RoundTripTest` covers the rule that replaced the first two, and the wire version of the third is gone. |
