# If the start of a bulk commit threw an `OutOfMemoryError`, `getUnresolvedTransactionIds()` omitted a commit that could still be saved.

A model fixing the bulk writer found it in the code.

**Cause.** `TransactionRun.start` allocates after it has queued the first attempt. An error there left the caller without the future, which alone names that attempt.

**Fix.** After an `Error`, `start` cancels the transaction and throws only if that succeeds, so nothing is sent. Otherwise it returns the future, without allocating.
The deadline is registered before the first attempt is queued, so that future ends by the commit timeout, at worst with an unknown outcome and its id.
`transact` and `transactAsync` share the method.

**Test.** `TransactionStartErrorTest`.
