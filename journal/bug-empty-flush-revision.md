# `BulkWriter.flush()` without writes returned 0, which `waitForPropagation` rejects.

A model reading the client found it. A revocation job that had nothing to delete would throw at its barrier. `flush()` now returns at least the store's first revision, 1.

**Test.** `BulkWriterTest.flushWithoutWritesReturnsARevisionThatCanPropagate`.
