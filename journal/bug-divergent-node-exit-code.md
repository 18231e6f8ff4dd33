# A node whose checkpoint belonged to another history exited with `INVALID_REQUEST` instead of `DIGEST_MISMATCH`.

A model testing monitoring found it.

**Cause.** The leader's next batch reached the engine before any heartbeat's digest was compared, and the engine refused it as an invalid argument.

**Fix.** `EngineWriter` compares the history hash first, and names the cause and the remedy.

**Test.** `EngineWriterTest.reportsABatchOfAnotherHistoryAsADigestMismatch`.
