# A transaction that scanned from the first key conflicted with every prefix deletion.

A model reading the code suspected it, and a test showed it. A range deletion counts as a write of the empty key, which `revert` reads on purpose,
and which such a scan's range included. `ReadSet` now starts the range after it. No row can have that key.

**Test.** `ReadValidationTest.scanFromTheFirstKeyDoesNotConflictWithAPrefixDeletionBeyondIt`.
