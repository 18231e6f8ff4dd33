# A transaction that waits in a read is a queued write

**Problem.** With three of five nodes paused for 8 s, a `StoreClient` began transactions that read and then wrote. None failed, and all were saved when the majority
returned. Only the commit tested for a lost majority. The first read of the body asked one node after another until the read timeout. A mirror has no such
wait: its reads are `STALE` after 2 s.

| Option | Result |
|---|---|
| Test once, as the transaction starts | One that starts in the first 2 s still waits for the whole read timeout. |
| Fail every read of a `StoreClient` | A client that reaches only followers can read linearizably, and would lose that. A read that waits harms nothing. |
| **Fail the opening of a transaction's view** | It ends as soon as no leader has been reachable for 2 s, the test that commits use. A failover takes less. |

The opening also ends after 2 s of its own if the client then has no leader, because a leader steps down only some time after the loss.
It first ended with a node's `NO_QUORUM` instead. That took 300 ms more for each paused node that was asked first: 2,345 ms in one order of the nodes.

## A paused leader

A model testing real nodes paused the leader and two of its four followers. Of 49 blind puts that began 3 s later, all waited in the leader's socket and were saved 4.1 s later, within
their timeout. The leader counted as reachable until its link timed out after 8 s, although the two running nodes reported that they had none.

| Option | Result |
|---|---|
| Believe any node that reports no leader | One follower that is cut off would stop all writes. |
| Shorten the timeout of every link | More heartbeats from every idle client, and a slow link fails. |
| **While a node reports no leader, require a reply from those that name one** | The client has no leader after about 1.5 s, and refuses writes after 3.5 s. A healthy follower confirms a leader whose own link is busy. |

A write that is sent in the first 1.5 s can still be saved within its timeout, and so can one of a client that reaches no running node.
That is within P9: such a write is never refused, and no leader accepts it after its timeout. No client can do better, because a paused leader and a slow link look the same until a timer ends.

## Trials on real nodes

Five nodes with TLS, a `StoreClient` and a mirror, each with 50 calls of each kind a second: `journal/drivers/access/lose-majority`.

| Fault | Result |
|---|---|
| The leader transfers, is killed, stopped, paused or cut off, or loses its disk | No read, put or update failed. The slowest took 0.6 s. |
| Three followers are paused; the leader and two followers are cut off or killed | Puts, updates, bulk writers, prefix deletions and etcd puts that began 3 s later failed, and none was saved. |
| The leader and two followers are paused | The same, since the change above. |
| 1,100 open etcd calls on one connection | 76 and a further put got `too many requests`. The put was not saved, and the connection stayed usable. |

**Tests.** `MajorityLossTest`, and `ClusterConnectionsTest.keepsADisputedLeaderOnlyWhileANodeThatNamesItAnswers`.

The Python drivers named here are in commit 0aaf42b1: `git restore --source 0aaf42b1 journal/drivers` restores them.

## Writes through the etcd API

An independent test paused two of three voters for 5 s, sent a `Put` to the third, and resumed them 1.5 s later. The put was saved: the 2 s in which a node
waits for a new leader counted from the start of each call. They now also count from the node's loss of its leader.
