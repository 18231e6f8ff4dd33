# Open: a transaction with 1,100 increments of one 15 KB row fails with `COMMIT_TOO_LARGE`.

A model testing the client library found it with 800 increments of an 11 KB row, also in 0.4.0. That case is fixed.

**Cause.** Each intermediate value counted toward the commit limit, although the commit holds only the last.

**Fix.** Overwriting a row of the same commit refunds it. Each increment still counts once toward the limit on replaced rows, which bounds the leader's work.

**Test.** `InvalidCommitTest.commitLimitCountsOnlyTheLastValueOfAnIncrementedRow`.

## Open: the limit on replaced rows

**Found** by a model testing that fix, with 1,100 increments of a 15 KB row, or 1,600 that add members to an absent one.
It is no regression: on real processes, 0.4.0 refuses 1,100 increments of that row with the same code, and also 200, which 0.5.0 accepts.

**Cause.** `CommitDraft.incrementField` calls `getRow`, which charges each intermediate value through `CommitBudget.chargeRead`. That charge also bounds the parsing time, so it cannot just be dropped.

**Untried fix.** In `executeWrites`, collect a key's increments up to its next other write, and let `JsonIncrement` apply them in order with one parsing and one charge.

**Test.** `InvalidCommitTest.limitOnReplacedRowsCountsOnlyTheStoredValueOfAnIncrementedRow` is an expected failure.
