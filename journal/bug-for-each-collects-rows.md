# After a write in the same transaction, `forEach` collected all rows on the heap.

A model reading the client library found it. On real processes, also of 0.4.0, a scan of 300 MB with a heap of 200 MB succeeded, but ended with `OutOfMemoryError` after one put.
Both clients were affected.

**Cause.** The action may write, and must still get the rows as of the call. The scan achieved that by collecting them first.

**Fix.** `OverlayScan` merges each stored member with the written ones as it arrives. It copies only the written ones, and hides a stored row only if its first write preceded the call.
A nested scan gets its own hidden ranges, because the outer scan would otherwise neither visit nor validate a row that the action has overwritten.

**Cost.** An index query scans twice if it returns values and a row under the index has a deferred increment. Before, it did so only if it returned such a row.
A transaction still retains the key of each row, which decides whether a later put merges.

**Tests.** `TransactionBufferTest.scanAfterAWriteVisitsEachRowBeforeItReadsTheNext` fails without the fix. Two tests of `forEach` in `QueryModelTest` pass with and without it,
and show that results and conflicts are unchanged while the action writes and queries.
