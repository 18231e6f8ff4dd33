# `/readyz` was 200 beside a stalled disk, so the disruption budget allowed an eviction that ended all commits.

Found by a model testing the chart, which blocked the syncs of one follower of three.

**Cause.** Only status requests [probed the disk](bug-health-checks-ignore-stalled-disk.md).

**Fix.** Each `/readyz` starts a background check on the log's thread, at most one a second, and fails if an earlier one has failed or is 5 s old.
The status request's check was rejected untried: its timeout of 1 s would make all nodes unready under the same heavy load, and its two syncs would delay commits at every probe.

**Cost.** While the log does not grow, each probe writes and deletes a file. A stall shows after 5 s and up to two probe periods.

**Tests.** `SyncProbeTest.pollReportsAStallButNotASlowSync` and `MonitoringServerTest.nodeWhoseDiskRefusesWritesIsHealthyButNotReady`.

Open: a model filled the disks of all three nodes with another file, and every `/readyz` gave 503 while reads and deletes worked. `SyncProbe` creates a file, and takes a lack of space for a failed disk.
