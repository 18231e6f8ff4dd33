# Steady etcd inserts slowed a revert of deleted rows 25 to 100 times.

Found by a model that checked the fix for [revocations during a revert](bug-revocation-during-revert.md), which causes it.

Beside 820 etcd inserts a second, a revert of 20,000 rows under an integer index restored 1,732 in 90 s. 0.4.0 took 10 s for all. No row was wrong.

**Cause.** `RevocationDetector.getWatchedRange` validates the whole index, so inserts conflict too, and etcd writes did not wait for the retry's lease.
Updates of the indexed field of other rows slowed it too. Other updates, and deletes from other entries of a string index, did not.

| Remedy in the revert | Verdict, by reasoning |
|---|---|
| Validate only the index members next to each restored one | It misses a revocation that selects by a filter. |
| Guard the count of members | An insert hides a removal. |
| Commit, and undo the rows that the stream then marks | A revoked grant is visible after its barrier. |

**Fix.** The validation stays. An etcd write now waits once for an escalated lease below 500 ms. Beside 800 inserts a second, with one node on three
cores, a revert of 20,000 rows took 5 s instead of 29 s.

**Cost.** That wait applies beside any transaction that keeps conflicting. In that run, the median etcd put took 7 ms instead of 4 ms.
A revert whose retry needs 250 ms or more does not benefit.

Tests: `RetryLeaseTest.procedureWaitsOnlyForAnEscalatedLease` and `deferredProcedureCommitsWhenTheLeaseExpires`.
