# The id of a client that had been idle for about a day resolved as `OUTCOME_EXPIRED` at once.

A model testing the client library found it, also in 0.4.0, by advancing a node's monotonic clock. No answer was wrong.

**Cause.** A client reused a session of any age. The store counts the 24 hours from the session's last commit, and does not see an attempt that never arrives.

**Fix.** A client opens a new session after 45 minutes without a commit, and the store keeps a session 50 minutes longer.
A shorter limit would let a few hundred rarely writing mirrors use up the 65,536 sessions, and a longer one would keep more outcomes in memory.

**Cost.** The first write after such a pause takes one more round trip.

**Tests.** `IdleSessionTest` and `CommitOutcomeTest.idThatWasNeverSentResolvesForADayAfterTheClientsIdleLimit`.
