# `safe-to-stop` and `ready` counted a follower whose disk synced nothing, and the approved stop ended all commits.

Found by a model testing the nodes, which blocked `fdatasync` on one follower.

**Cause.** A follower answers heartbeats and applies commits without its own sync, and the checks looked only at those.

**Fix.** A node has caught up only if its synced log also reaches the leader's applied position at the start of the command. That covers `ready`, `safe-to-stop`,
`transfer-leadership`, promotions and `member remove`. The status already had that position, so it works with older nodes.

That missed a disk that stalls after its last write, in an idle cluster. A node now answers a status request only after its log's thread has completed a sync, of the log or
of the file `sync-probe`, and reports itself as not ready after 1 s without one. With syncs delayed by 0.3, 1.05 and 3 s, both commands still succeed, because they retry.

**Cost.** A status request takes one sync, and 1 s on a stalled disk. Metrics and HTTP health checks do not probe.

**Tests.** `AdminOperationsTest.followerWhoseDiskHasStalledHasNotCaughtUp` and `checksNoticeADiskThatStallsAfterItsLastWrite`, and `SyncProbeTest`.

Simulation seed 86 then found that a probe which ended after its node had stopped read the closed engine. Its callback is now guarded
(`AdminOperationsTest.nodeStopsWhileAStatusRequestWaitsForItsDisk`).

A model that checked the probe filled a follower's file system. Overwriting the file needed no space, so `safe-to-stop` approved a stop after which that follower
could not vote. Each probe now creates the file anew (`SyncProbeTest.reportsADiskThatHasFilledSinceTheLastProbe`).
