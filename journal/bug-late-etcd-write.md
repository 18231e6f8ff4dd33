# An etcd write could commit after its timeout, and undo a delete that followed that timeout.

A model testing the etcd API found it: a Put with a timeout of 0.3 s, whose forwarding was delayed by 1.5 s, restored a deleted row.

Cause: the deadline stayed on the receiving node. The leader applied only fixed limits, 2 s for the token and 4 s for its queue.

Fix: `WriteGate` gives each write a deadline. `ForwardedPayload` carries it relative to the leader's token, and the leader checks it in the step that accepts
the write or compaction. No write is accepted later than 10 s after the ping that admitted it; that limit was 14 s.

Cost: a write that waits for the leader may be refused after half of its timeout, because the timeout counts from the last ping before the request.

What remains: gRPC sends a relative timeout. If no ping was acknowledged shortly before a request, a request that was just sent and one that spent most
of its timeout in the network produce the same frames at the same times. The node must accept the first, so it accepts the second, unless the
cancellation arrives before the acknowledgment of its next ping. Such a write is late by at most its own delay on the way to the node.

| Rejected | Why |
|---|---|
| Pinging all connections constantly, and refusing a request without a recent ping | A client that does not read its socket while idle could never write. [Tried later](bug-late-etcd-write-after-stall.md). |
| `REFUSED_STREAM` after a ping, so that the client sends the request again | Clients without transparent retries would fail their first write. [Tried later](bug-late-etcd-write-after-stall.md). |

Test: `EtcdLateWriteTest.leaderDiscardsAWriteThatWaitedBeyondItsTimeout`, on the leader and through a follower.
