# Open: steady etcd inserts slow a revert of deleted rows 25 to 100 times.

Found by a model that checked the fix for [revocations during a revert](bug-revocation-during-revert.md), which causes it.

Beside 820 etcd inserts a second, a revert of 20,000 rows under an integer index restored 1,732 in 90 s. 0.4.0 took 10 s for all. No row was wrong.

**Cause.** `RevocationDetector.getWatchedRange` validates the whole index, so inserts conflict too, and etcd writes do not wait for the retry's lease.
The fix stays, because the old bug restored revoked grants.
Updates of the indexed field of other rows slow it too. Other updates, and deletes from other entries of a string index, do not.

| Remedy in the revert | Verdict, by reasoning |
|---|---|
| Validate only the index members next to each restored one | It misses a revocation that selects by a filter. |
| Guard the count of members | An insert hides a removal. |
| Commit, and undo the rows that the stream then marks | A revoked grant is visible after its barrier. |

**Attempt, undone.** In 8e5e0a6f an etcd write waited once, for up to 500 ms, for an escalated lease. That revert then took 5 s instead of 29 s.
A model that checked it killed `etcdctl put` during the wait and deleted the key: the put committed after the delete in 10 of 16 tries, without any fault.
Up to 6% of the puts with a timeout of 300 ms also failed. That is worse than a slow revert. Sending the write again after the lease would let it starve instead.

**Test.** `RetryLeaseTest.escalatedRetryCommitsBesideEtcdInserts`, an expected failure.
