# A query with contradictory bounds did not conflict with the drop of its index.

A model checking a recorded history saw such a transaction commit after the drop, where the query would have thrown `INDEX_NOT_FOUND`.

**Cause.** The read set omitted empty ranges, and with them the dependency on the index.

**Fix.** An empty range of an index is recorded as the empty position, which no member has.

**Test.** `ReadValidationTest.queryWithContradictoryBoundsConflictsOnlyWithADrop`.
