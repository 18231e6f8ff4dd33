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

- **Several instants in one row.** MongoDB takes the earliest, which for `/members/expiresAt` deletes a whole group when one member expires. Taking the latest leaves entries
  that are due at the head of the index. The write is rejected instead.
- **Marking an existing index.** Its rows may have several instants, and a server that still declares the plain index at its start would have to unmark it or fail.

## Revert

Reverting a range that includes expiries would put due grants back for half a second, so such rows are skipped. A job's rows that have since expired count as changed by another writer.
Treating the expiry as a part of the job's change was considered and not built: the plan finds adjacent revocations only for keys that the selection itself deleted.
