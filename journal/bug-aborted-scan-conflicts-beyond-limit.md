# Open: a limited scan that ends with an exception conflicts with rows beyond its limit.

A model checking 658da71a caught the exception of a `forEach` callback, and got `CONFLICT` beside a writer of later rows. Before that commit, only scans without a preceding write did this.

**Cause.** The read set had the whole range unless the limit was reached.

**Attempt.** Ending the range at the last visited row failed `TransactionBufferTest.scanIsRecordedIfItsVisitorThrows`, and was not kept. The wider range costs only retries.

**Test.** The expected failure `ReadValidationTest.abortedLimitedScanCoversWhatItConsumed`.
