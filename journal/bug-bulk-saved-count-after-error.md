# After an `OutOfMemoryError`, `BulkWriter.getSavedCount()` counted past an unsaved write, so a resumed job lost rows.

A model testing the client found it in 24 of 150 jobs, while another thread filled the heap for 20 ms. Version 0.4.0 has it too.

**Cause.** The writer recorded only a `RuntimeException` as its failure. An `Error` left it usable, without the failed commit, and `close()` then counted the later commits.

**Fix.** Anything thrown while writes are queued, sent or awaited fails the writer for good. After an `Error` the call does not wait for the commits in flight, since
the client may need the caller's memory to end them. They start no further attempt, and `getUnresolvedTransactionIds()` waits for them.
An error in the start of a transaction was [a bug of its own](bug-transaction-start-error-loses-id.md).

The resume line of `import` is computed from this count. `deletePrefix` and revert count a commit only after it has returned, and end at any `Error`.

**Tests.** `BulkJobErrorTest`: `savedCountStopsAtACommitThatFailsWithAnError`, `errorOnTheCallingThreadFailsTheWriter` and `commitInFlightStartsNoAttemptAfterAnError`.
