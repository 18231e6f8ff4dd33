# Expiries and etcd writes could starve a transaction that read a range.

A model testing expiry found it: with 20 rows of a range expiring each second, a transaction that counted the range in 500 ms conflicted in every attempt.
The same was known of etcd writes.

Cause: only native commits waited for retry locks. `WriteOperation` let each kind of write opt in.

Fix: `WriteOperation` has no default for any rule. Every write without a session extends `SessionlessOperation`, which yields to the locks, and chooses only a `LockWait`.

| Write | Waits |
|---|---|
| etcd write | As a native commit: for a lock that ends within three quarters of its remaining time |
| Step of an index repair | Up to 2 s |
| Expiry of a row or lease | Up to 200 ms, and up to 1 s in total for escalated retries |

## Two promises exclude each other

A body of 500 ms needs a range without deletions for over 500 ms. A row in it that is due meanwhile must be deleted within 500 ms, of which the majority's clock takes up to 250 ms.
No order of commits satisfies both, and deleting early or ignoring the conflict would give wrong answers.

| Option | Result |
|---|---|
| An expiry waits as a client's delete does | Any slow retry keeps a due grant readable for 2 s more. Not tried. |
| An expiry never waits beyond its bound | Bodies above 200 ms starve. Not tried. |
| **Only an escalated retry delays it further, and only the rows that it read** | A body of up to about 0.8 s commits at its third attempt. Those rows are at most 1.3 s late. |

A sweep that meets an escalated lock gives each row of its step an operation of its own, so the other rows keep their bound.
The deadlines are absolute, so a sequence of locks cannot extend them.

Cost: an etcd write can wait for a lock. Without a lock on its hashes, it pays one bit test for each change.

What remains: a slower body, or one during which over 1,024 rows of an index become due, can still conflict in every attempt.

Tests: `ExpiryRetryLockTest`, `RetryLockTest.escalatedRetryCommitsBesideEtcdInserts` and `etcdInsertWaitsForARetryUnlessItsDeadlineIsNearer`.
