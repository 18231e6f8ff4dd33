# After an `OutOfMemoryError`, `BulkWriter.close()` could wait forever.

A model testing the client saw it in 2 of about 195 jobs, while another thread filled the heap for 20 ms.

**Cause.** The writer joined the last of a chain of dependent stages, and only the transaction's own future has a deadline. `CompletableFuture` removes a stage
from its stack before it runs it, so a stage whose result cannot be allocated never completes. `deletePrefix` waited in the same way.

**Fix.** Both join only the future of a transaction or of a delay. If the callback that starts the next step of a bulk commit is lost, the waiting thread starts it.

**Tests.** `BulkJobErrorTest`: `closeEndsIfDependentStagesAreLost` and `prefixDeletionEndsIfDependentStagesAreLost`.
