# `Transaction.createIndex` kept the caller's key prefix array.

A model testing the client library modified the array before the commit, and the store indexed another prefix. 0.4.0 does the same.

**Cause.** The write held the caller's `IndexSpec`.

**Fix.** It holds a copy.

**Test.** `TransactionTest.createIndexCopiesItsKeyPrefix`.
