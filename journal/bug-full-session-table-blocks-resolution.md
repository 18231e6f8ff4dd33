# An id without an outcome could not be resolved while the session table or its session was full.

A model reading the [table's limit](bug-session-outcomes-unbounded.md) found it. On real processes whose limit of 64 MiB was reduced, `resolveCommit` timed out for an id from `beforeCommit` (P2).

**Cause.** The answer "not committed" needs a fence, which was one more outcome.

**Fix.** Without room, the leader raises one number of the session instead, and every sequence up to it that has no outcome is fenced (`FENCE_THROUGH`, table format 4).
Nodes of 0.4.0 cannot apply that, so until the cluster is upgraded the leader adds a single fence whatever the size.

**Cost.** At the limit, earlier attempts of the same session that have not reached the leader fail with `TRANSACTION_FENCED`. Resolving an invented, higher sequence
of a running client then fails its commits up to that sequence.

**Rejected.** Room reserved for resolutions: a client can announce any number of ids that it never sends, so every reserve can run out.

**Tests.** `SessionLimitTest`. Its earlier assertion of `OVERLOADED` for such an id now expects "not committed".
