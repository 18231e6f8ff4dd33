# Expiry

**Problem.** Expired grants stayed stored and counted. Deleting them needs a time, and no single node's clock can be trusted with it: a leader ten minutes ahead would delete live grants.

## The clock

| Option | Result |
|---|---|
| The leader's wall clock | Rejected: one wrong machine deletes rows for good. |
| Followers refuse to sync a deletion before its time | Rejected: it stalls the log behind one entry, and changes Raft. |
| The replicated cluster clock | Rejected: it measures elapsed time, and loses every outage. |
| Hide due rows in reads | Rejected: two reads at one revision would differ. |
| Each node sends its wall clock with its heartbeats, and the leader takes the latest time that a majority has shown | Chosen |

Readings are not extrapolated. That costs up to one heartbeat interval, 250 ms, but a delay or a pause can then only make a deletion late. A reading counts for 1 s:
otherwise two followers that were ahead and died, and later a leader that is ahead, would form a majority. `ExpiryClockTest` has that case.

## The job

The index is the queue, so the job has no replicated state, and a new leader needs no hand-over. A step reads due entries from the published index, and deletes a row only if
the pending state has the same `modRevision`. That is an ordinary read dependency, so the worker's evaluation is repeated if a renewal overtakes it.

Steps go through the scheduler as one more client. A sweep keeps a cursor in memory, because its last steps are not yet published, and it would scan their rows again.

## Cases that are refused

- **Arrays.** MongoDB takes the earliest, which for `/members/expiresAt` deletes a whole group when one member expires. Taking the latest leaves entries
  that are due at the head of the index. The write is rejected instead. The first version rejected only several instants, and so deleted a group with one temporary and one permanent member.
- **Marking an existing index.** Its rows may have several instants, and a server that still declares the plain index at its start would have to unmark it or fail.

## Revert

Reverting a range that includes expiries would put due grants back for half a second, so such rows are skipped. A job's rows that have since expired count as changed by another writer.
Treating the expiry as a part of the job's change was considered and not built: the plan finds adjacent revocations only for keys that the selection itself deleted.

## Measurements

All on three cores that other programs also used, one run each.

| Driver | Case | Result |
|---|---|---|
| `time-schemas-and-expiry` | 1 million due among 20 million rows, one node | Preview 97 s, index build 55 s, and the deletions 7.3 s more |
| | 1 million due, three nodes; the leader is killed with 591,000 left | The last row is gone 17.6 s after the build, and the replicas agree. |
| `bench bulk`, five nodes, one mirror, 300 transactions/s | `STEADY_EXPIRY`, three phases | `expiry_lag_p99_ms` of 301, 231 and 189 |
| | `EXPIRY_WAVE` of a million rows in two indexes | 26,000 rows/s, so 38 s. The p99 was 76 ms, and 32 ms without a job. |

The wave misses 30 s and twice the p99 there; five nodes and the mirror applied each delete on the same three cores. The first phase of both `bench` runs, with or without a job, had a p99 of seconds
while the JVMs compiled.

[Sizing](sizing.md#expiry) has the wave on a store of 20 million rows.

The preview first took 27 µs a row. `Instant.parse` ran twice for each, so `InstantFormat` now parses the usual UTC form itself; the run above took 4.8 µs a row, on a less busy machine.
