# Open: steady etcd updates of an integer or instant index slow a revert into it.

Found by a model that checked the fix for [revocations during a revert](bug-revocation-during-revert.md), which causes it.

Beside 820 etcd inserts a second, a revert of 20,000 rows under an integer index restored 1,732 in 90 s. 0.4.0 took 10 s for all. No row was wrong.

**Cause.** Only a removal can revoke a row, but every change of the validated ranges conflicted, and etcd writes do not wait for the retry's lease.

**Fixed part.** The revert sets `validatesOnlyRemovals`, and the leader skips its ranges if `RemovalWindow` proves that they have had none. Otherwise it validates them as before:
under a leader of 0.4.0, for the first such commit of a term, and beyond 512 KiB of removals or 4,096 ranges.
With three nodes and 18 etcd writers on three processors, the revert of 20,000 rows takes 22 s, and 7 s without the writers. Before, it ended only once they stopped after 45 s.

**Open part.** An update of the indexed field is a removal too. For an integer or instant index the range is the whole index, so it conflicts although only a delete of its row would mark other entries.

| Remedy in the revert | Verdict, by reasoning |
|---|---|
| Validate only the index members next to each restored one | It misses a revocation that selects by a filter. |
| Guard the count of members | An insert hides a removal. |
| Commit, and undo the rows that the stream then marks | A revoked grant is visible after its barrier. |

**Attempt, undone.** In 8e5e0a6f an etcd write waited once, for up to 500 ms, for an escalated lease. That revert then took 5 s instead of 29 s.
A model that checked it killed `etcdctl put` during the wait and deleted the key: the put committed after the delete in 10 of 16 tries, without any fault.
Up to 6% of the puts with a timeout of 300 ms also failed. That is worse than a slow revert. Sending the write again after the lease would let it starve instead.

**Tests.** `RemovalValidationTest` and `PossiblyRevokedTest.insertAndUnrelatedDeleteThatThePlanHasNotSeenCauseNoConflict`. Expected failures:
`PossiblyRevokedTest.updateOfAnotherIntegerEntryThatThePlanHasNotSeenCausesNoConflict`, and `RetryLeaseTest.escalatedRetryCommitsBesideEtcdInserts` for the lease.
