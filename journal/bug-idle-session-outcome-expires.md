# The id of a client that had been idle for about a day resolved as `OUTCOME_EXPIRED` at once.

A model testing the client library found it, also in 0.4.0, by advancing a node's monotonic clock. No answer was wrong.

**Cause.** A client reused a session of any age. The store counts the 24 hours from the session's last commit, and does not see an attempt that never arrives.

**Fix.** After 45 minutes without a commit, a client refreshes its session with an empty commit before it issues the next id, and the store keeps a session 50 minutes longer.
A longer limit would keep more outcomes in memory. If the session has expired, or belongs to other rights, the client opens a new one.

**Failed attempt.** 170aba4e opened a new session instead, so 2,700 clients with hourly writes would have used up the 65,536 sessions.
A resolution would refresh a session too, but searches the whole history if the session has expired.

**Cost.** The first write after such a pause takes one more round trip and log entry, but no further revision.

**Tests.** `IdleSessionTest`, the tests of a refresh in `CommitAttemptTest`, and `CommitOutcomeTest.idThatWasNeverSentResolvesForADayAfterTheClientsIdleLimit`.
