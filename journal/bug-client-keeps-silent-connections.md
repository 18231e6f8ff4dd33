# Clients never replaced a silent connection, and stayed down long after the cluster was reachable.

A model testing recorded histories dropped packets with `iptables` (C14, C29, O3). The client then waited for TCP's next retransmission, or for its limit.

| Fault | Outage after new connections worked | With the fix |
|---|---|---|
| A partition of 60 s | `STALE` for 46 s; 50 s in 0.4.0 | 1 s |
| A partition of 35 s and a leader change | `NO_QUORUM` for 25 s | 1 s |
| A firewall loses its state, and the leader changes | `NO_QUORUM` for 946 s | 4 s |
| A restore, with one silent connection to the former cluster | Still `STALE` after 181 s | 0 s |

**Cause.** The keep-alive expected no reply, and only a commit's timeout closed a connection, that of the leader.

**Fix.** `NodeLink` sends a heartbeat and replaces a connection that `SilenceDetector` reports ([the rules](../docs/architecture.md#silent-connections)).
A mirror whose stream is silent also probes the same node on its link, so it leaves that stream even in a cluster of one node.
`AdminClient`, `watch` and the continuous backup already close a connection at a timeout.

**Rejected.** Closing a silent connection, which would expire the pinned snapshots of a paused node. Adopting the first new connection: a resumed node answers
the handshake before the heartbeat, so most pauses of 6 s left each client with a further connection to each node.

**Cost.** One quorum read every 2 s for each idle connection, and a dial about every 3 s by each client of a silent node. The wire format is unchanged.
Once the leader has been silent for about 10 s with no successor, a new commit fails at once with `NO_QUORUM`.
An idle pinned snapshot of a `StoreClient` gave `VIEW_EXPIRED` 2 s after a partition of 17 s, which it survives in 0.4.0; the probe probably leaves its connection in TCP back-off.

**Tests.** `SilentLinkTest`, `MirrorSyncTest.resumesAfterAllConnectionsBecameHalfOpen`.
