# Transactions that write nothing, and requests that arrive late

## Problem

Two ordinary uses made a revocation report success and leave access.

- Only a commit was validated. `findKeys(...).forEach(delete)` on a mirror that had not yet received a grant found nothing, sent nothing and
  succeeded, in 10 to 20% of tries. `get(key).orElseThrow()` threw for 696 of 1,000 rows just saved elsewhere.
- A request had no end of life. The `put` of a killed process arrived 30 s late and recreated a deleted row.

A third was smaller: a client that knew its store had been replaced still sent blind writes, and noticed only from the revision in the reply.

## Confirming a transaction (P11)

Compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Begin every transaction with a fresh read | Two more round trips for every ordinary commit. |
| Send the read set to the leader, as a commit without writes | Needs the writer role, a session and a log entry, and a reader's mirror has none. |
| Check the read set against the batches since the view, in the mirror | A second conflict detector. |
| After such a body, wait for a fresh revision, and run it again unless the store has not moved | Chosen. It reuses `readFresh`, and a commit that writes pays nothing. |

The cost is that on a busy store such a body always runs twice. The second run needs no check, so there is no third.

The leader does not validate what a body learns from the index catalog. A body that lists the indexes, or catches the failure of a query on a
missing one, is therefore confirmed too, even if it writes. A `StoreClient` opens every view with a quorum read and needed no change.

## Deadlines (P9)

| Option | Verdict |
|---|---|
| A wall-clock deadline | Wrong whenever two clocks differ. |
| The remaining time in the request | Does not cover the time in the network, which is the fault. |
| Validate all written keys, as [bulk writers do](abandoned-commits.md) | Blind writes to a hot key would conflict. |
| A deadline on the node's monotonic clock | Chosen. |

A node pushes a reading after the handshake, so a failover needs no further round trip. The client shortens the interval from that reading to its
deadline by 2.5%, the drift that the barrier also assumes. A margin of 10%, as for forwarded etcd writes, would have refused most commits with a
timeout of 50 ms. The reading is renewed each second while the client commits. After a long idle period the first request may expire; its refusal follows a
new reading, and it is sent again under the same id.

The check is in the one step that accepts a commit, so it also covers the leader's queue and a wait for a lease. Clients of 0.3.0 send no deadline.

A late `identity reinstate` is the same fault, as it could undo a later revocation. Administrative requests carry no deadline, so a node accepts that
one only within 2 s of its connection's handshake, which the request must follow. A caller that still waits reconnects.

## A replaced store

A request without reads now carries the highest revision that its process has seen as its read revision, and the leader refuses it if it is ahead.
That needed no new field, and also covers a store that lost commits in a vouch.

## Result

0 of 1,000 grants survived a revocation through an index, and the put that arrived 30 s late had no effect.
