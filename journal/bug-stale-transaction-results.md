# On a lagging mirror, `getRevision()` in a writing body, an exception of `beforeCommit` and an `UnavailableException` of the body were stale.

A model checking the revocation promises found the first two, and P11 got a caveat for them. The third was read from the code and
then shown by a test: an `INDEX_NOT_READY` from a stale view was thrown although the index had become ready before the call.

**Cause.** None of these outcomes passes the leader's validation, and `TransactionRun` did not confirm their view either.

**Fix.** They are treated like a body without writes: the mirror confirms its revision with the store, and the body runs once more
if the store has moved on. Only `STALE` and `VIEW_EXPIRED` need no confirmation, since they state nothing about the data. A writing
body that calls `getRevision()` pays one round trip, and on a busy store a second run. Bulk writers, `validateWrittenKeys` and the
recorders of the test harnesses use `ReadRevisionSource` instead, so that they still commit from stale views.

**Tests.** `CurrentTransactionTest`: `writerSeesACurrentRevision`, `exceptionOfABeforeCommitActionFromAStaleViewIsNotThrown`, `retryableExceptionFromAStaleViewIsNotThrown`.
