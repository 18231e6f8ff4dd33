# A limited scan that ended with an exception conflicted with rows beyond its limit.

A model checking 658da71a caught the exception of a `forEach` callback, and got `CONFLICT` beside a writer of later rows. Before that commit, only scans without a preceding write did this.

**Cause.** The read set had the whole range unless the limit was reached.

**Fix.** If the visitor throws, the range ends at the row that it received. A failure of the scan itself keeps the whole range, because it can depend on later rows.
A first attempt was dropped because a test expected the whole range; that test now expects the narrower one.

**Test.** `ReadValidationTest.abortedLimitedScanCoversWhatItConsumed`.
