# At the default disk quota there was no headroom, so the documented revocation was refused

A model testing the nodes' storage found it. With 93 of 160 MiB free, every small update got `QUOTA_EXCEEDED`.

A node reports low space once its use reaches 40% of its directory plus the free space. That is never above the default quota, 40% of the
file system, and low space withdrew the headroom. The tests set the quota explicitly, far below that.

Clearing the flag at the quota would not suffice: with reserved blocks or any other file, low space comes first. Nodes now report that limit
in `QuotaDetails`, and it has headroom like a quota. A single low file system that the cluster tolerates no longer withdraws the headroom.
A node of 0.4.0 does not report the limit, so it has no headroom until it is upgraded.

Tests: `QuotaRulesTest.limitFromTheFreeSpaceHasHeadroomLikeAQuota` and `toleratedFileSystemDoesNotWithdrawTheHeadroom`.
