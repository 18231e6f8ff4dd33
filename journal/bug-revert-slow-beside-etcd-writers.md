# Open: steady etcd inserts slow a revert of deleted rows 25 to 100 times.

Found by a model that checked the fix for [revocations during a revert](bug-revocation-during-revert.md), which causes it.

Beside 820 etcd inserts a second, a revert of 20,000 rows under an integer index restored 1,732 in 90 s. 0.4.0 took 10 s for all. No row was wrong.

**Cause.** `RevocationDetector.getWatchedRange` validates the whole index, so inserts conflict too, and etcd writes do not wait for the retry's lease.
The fix stays, because the old bug restored revoked grants. No remedy has been tried, and there is no test yet.
