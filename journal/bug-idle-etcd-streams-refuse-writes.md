# Idle etcd watch streams filled the memory budget, and every etcd write then failed.

A model testing the etcd API found it. Beside 61,185 streams, a put of one byte got `too many requests` on any connection.

**Cause.** Streams were admitted like small requests, until the budget was exhausted, but they never end. Writes also lacked the 32 KiB that each connection keeps for reads.

**Fix.** Beyond 64 MiB, streams get seven eighths of what other uses leave, and writes have that allowance. Cost: about 53,000 streams instead of 60,000.
A fixed reserve of free memory would refuse even the first watch during a burst of large requests.

**Tests.** `RequestMeterTest.idleStreamsLeaveRoomForRequests` and `EtcdMemoryBudgetTest.exhaustedBudgetAdmitsOnlyTheFirstCallsOfAConnection`.
