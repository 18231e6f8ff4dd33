# A burst of reads on a `StoreClient` failed with the non-retryable `LIMIT_EXCEEDED`.

A model testing the client library found it: 11,438 of 20,000 asynchronous reads failed.

**Cause.** A node holds 8,192 views for each connection, and reported the next as an invalid request.

**Fix.** The node answers `OVERLOADED`, after which a client tries again until its read timeout, and then reports that code.

**Test.** `ReadGuaranteesTest.readBeyondTheViewsOfAConnectionWaitsForOneToEnd`.
