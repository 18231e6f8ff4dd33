# Large leases delayed the expiry of a lock

A model found it in the unreleased [limit on the rate of expiry](bug-expiry-outruns-feed.md). After one `watch --previous`, 200 leases with 400 MB of rows expired,
and a dead holder then kept an unrelated lock for 9.0 s beyond its TTL. 0.6.0 has no such delay.

**Cause.** All leases shared one `DeletionBudget`, and no expiry started while it was exhausted. Up to 256 leases start before the first charge, so the debt had no bound.
The test of that limit had a lock behind the backlog of an index, but none behind other leases.

**Fix.** A lease whose rows cost the budget at most 64 KiB never waits for it. `LeaseManager` measures each due lease, moves a larger one to a queue of its own, and starts small ones first.
An expiry that waits for the budget between two commits no longer counts toward the 256 running ones.

Exempting the first commit of every lease, as for a sweep, was not built: it deletes up to 4,096 rows of any size, so the 400 MB would not be limited at all.
A first version read the sizes from the engine's writer view, which a worker owns while it writes a group. It now opens a published view.

**Cost.** While a feed holds the row history, the leader reads up to 64 KiB and one row of each due lease once more. One search skips at most 1,024 large leases, and runs at least every 50 ms.
Small leases are charged but not limited, so enough of them can outrun a feed or postpone large leases: a timely revocation matters more than a slow feed.

**What remains.** A lock that shares its lease with over 64 KiB of rows waits like any large lease.

**Test.** `ExpiryRateTest.largeLeasesDoNotDelayASmallLease`.
