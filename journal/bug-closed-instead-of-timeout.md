# A transaction's future could fail with `CLOSED` on an open client when it was cancelled or timed out.

A model checking recorded histories saw it once in each of three runs. The transaction had no effect.

**Cause.** `cancel` and `orTimeout` mark the future as abandoned under its lock, and complete it after that. An attempt that found the mark aborted, and could complete the future first.

**Fix.** An abort leaves a future that the application has abandoned to the application's thread.

**Test.** `TransactionFutureTest`, which races the two 300 times.
