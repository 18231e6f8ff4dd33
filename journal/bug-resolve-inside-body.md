# `resolveCommit` and `waitForPropagation` worked inside a transaction body.

A model testing the client library found it. Every attempt would repeat them, and a resolution fences its id. They lacked the check that the client's other methods have, and now throw too.

**Test.** `TransactionTest.bodyCanNeitherResolveAnIdNorWaitForPropagation`.
