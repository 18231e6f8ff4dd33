# `deletePrefix` and `BulkWriter` timed out when they were called on the last free thread of the client's executor.

A model reading the client suspected it, and a test with a single-thread executor showed it. A listener that deletes a prefix is such a caller.

**Cause.** Both wait for asynchronous transactions, whose steps were queued on that executor behind the caller.

**Fix.** With an executor of the application, their steps run on up to eight threads of the client, which start on demand. No application code runs in those steps.

The first version hung the simulation, whose worker pools cannot block on a view. Its executor now declares itself an `UnboundedExecutor`, like the default.

**Test.** `BulkWriterTest.jobsCompleteOnTheOnlyThreadOfTheClientsExecutor`.
