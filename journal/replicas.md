# Replicas

## Problem

Voters streamed to every mirror, so a larger fleet slowed the quorum, and a second region received the stream once for each mirror. A learner
could serve mirrors, but a cluster has only one, a cold start needs its vote, and elections count it as a [possible voter](identity.md).

## What a replica is to Raft

| Option | Verdict, by reasoning |
|---|---|
| A client that holds a mirror and serves it | No Raft change, but a second implementation of streams, snapshots, permits and reads, and the barrier's list of issuers would not know it. |
| A node that declares itself a replica in its configuration | The voters cannot see that file. They would count its id as a possible voter whenever it is down and in their `members`. |
| A member kind, added with one entry | Unsafe, in the way of [an uncommitted removal](rejoin-rule.md#what-changed-from-the-first-design): an isolated leader adds id 4 as a replica, another makes it a voter, and the first later wins a cold start without it. `ReplicaTest.uncommittedAdditionExcusesNoVoter` has the scenario. |
| A member kind, added with two entries | Chosen. |

The first draft had a replica ignore vote requests. That can block an election: if the leader fails after only the replica has received the
second entry, the voters still count it as an unknown node that refuses. It therefore grants everything. That is sound only if its own log cannot list it as
a replica before the addition has committed, so a leader sends a pending replica nothing.

A replica is still admitted by a membership entry. Its acknowledgements count for nothing, so Raft does not need that, but it keeps a
node with an old disk from answering serializable etcd reads, with no second rule.

Four faults were planted: an addition in one entry, a replica that ignores vote requests, a cold start that needs replicas, and entries for a pending replica. Scenarios caught the first three,
and the random simulation only the first. The fourth has a scenario now. Seeds 0 to 499 and 1,000 to 10,999 of the simulation with replicas pass.

The Spin models are unchanged. To their rules a replica is a removed node. The one-entry variant needs three voters and a fourth node, and `membership.pml` has three nodes.

Replicas get sync notices, so they learn of a commit as early as a follower. They do not dial each other, and their links are pinged every 50 ms instead of 10.
The leader's entry cache does not wait for one that is down.

## `recover`

The source of a recovery must win the first election, so it becomes a voter. That is worth it if only a replica still has some saved commits. An independent test
found the other case: after a power loss that destroyed the leader, the replica had one more unconfirmed entry, and became a voter without need. That is now refused, with the advice to pass it as absent.
Choosing a voter as the source and retiring the replica's longer log would spare that step. It was not built, because a repeated run refuses to continue while a retired log is more current than all others.

## Finding the nearest

`DelayProbe` measures the time until a node could start a read. From a second region that is one crossing for the local replica, which asks the leader, and one for a
follower at home. It cannot tell them apart, so `LinkProbe` measures the network alone. The handshake's duration was rejected: in a starting JVM it is mostly class loading and TLS.

| Option for "room" | Verdict, by reasoning |
|---|---|
| Rely on the detection of slow nodes | All mirrors of an overloaded replica leave together, and return together 15 s later. |
| Refuse the subscription | A mirror that reaches only a full replica would refuse reads. |
| Report the number of streams | Mirrors that start together all see room. |
| Slots that a stream claims after it has subscribed, as advice | Chosen. Of 143 simulated mirrors, exactly 128 stay, and none moves again. |

## Connections

A client keeps its connections to all voters. Closing them would save a few KiB on each node, and cost every client a handshake with the new leader after each failover.
Only the replicas grow with the fleet, so a client keeps two.

## Staleness when the source fails

The greatest staleness of a mirror in the 5 s after its replica's fault, in `ReplicaTest` of the system simulation. Reads are refused at 2,000 ms.
The simulation has no TLS handshake and no congestion window.

| Round trip to the voters | Kill | Pause | Isolation | Cut from the voters |
|---|---|---|---|---|
| 1 ms | 106 | 496 | 496 | 496 |
| 150 ms | 547 | 1,147 | 1,147 | 997 |

## Two more regions (T16)

`drivers/measure-regions INSTALLATION 16000 paused 10 --mirrors 12 --records 200000 --read-rate 15000`, one run on 32 idle cores at 6,000 txn/s. Each region has ten mirrors behind a proxy that delays
bytes and adds the round trips of TCP and TLS to each connection. It has no congestion window, loss or compression. Both replicas were paused after 10 s.

| Region | Received, MB/s: with its replica | After the pause | Greatest staleness, ms: with its replica | After the pause | Refused reads |
|---|---|---|---|---|---|
| 70 ms | 2.34 | 22.6 | 181 | 949 | 0 |
| 150 ms | 2.34 | 23.0 | 267 | 1,473 | 0 |

The p99 at home was 6.8 ms. One later pair at c1571bf5, with 34 s of warm-up and 16 s measured, compared `none` with `replicas`, which pauses nothing:

| At home | p50, ms | p99, ms | p99 of the bare echo, ms | Bound, ms |
|---|---|---|---|---|
| No region | 2.2 | 6.3 | 0.7 | 1.3 |
| Two regions | 2.1 | 9.2 | 1.5 | 2.6 |

That is 1.46 times, against a limit of 1.1, so it is **missed** in this pair. The echo doubled too: the regions run on the same machine, and its host had withheld ten cores minutes before. The pair
cannot tell the replicas' cost from that. T3 is unchecked ([see also](wide-fleet.md#t14-on-32-cores)).

The stream crosses once. A fallback over 150 ms leaves 0.5 s of the staleness bound, so a region that is over 200 ms away needs two replicas.
