# A transaction with 800 increments of one 11 KB row failed with `COMMIT_TOO_LARGE`.

A model testing the client library found it, also in 0.4.0.

**Cause.** Each intermediate value counted toward the commit limit, although the commit holds only the last.

**Fix.** Overwriting a row of the same commit refunds it. Each increment still counts once toward the limit on replaced rows, which bounds the leader's work.

**Test.** `InvalidCommitTest.commitLimitCountsOnlyTheLastValueOfAnIncrementedRow`.
