# An increment conflicted if its body later queried any index over that row.

A model testing the client library found it, also in 0.4.0: with a counter that others incremented too, every attempt conflicted.

**Cause.** A query shows the body's own writes, so it applied every increment under the index's prefix, which reads those rows.

**Fix.** It applies only the increments whose pointer overlaps an indexed one, and those of the rows whose values it returns. An index that starts with a key segment
still depends on all of them, because an increment can create its row.

**Tests.** `TransactionTest.incrementConflictsWithAnIndexQueryOnlyIfItCanChangeTheResult` and `JsonIncrementTest.changesOnlyFieldsOnItsPath`.
