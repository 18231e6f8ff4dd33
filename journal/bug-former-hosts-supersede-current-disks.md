# Running former hosts made intact current disks count as damaged, and the cluster then had no leader.

**Found** by a model testing the nodes, also in 0.4.0. Three nodes moved in turn with copied disks, all former hosts ran again, and two current nodes were down for 13 s.
Writes failed with `NO_QUORUM`, also after the former hosts had stopped. No write or stale read was accepted.

**Cause.** The former hosts connected, and the leader appended their admissions before it resigned. Those could not commit, but
`PeerLinks.sendHeartbeat` reported their incarnations, so `checkLineage` superseded both current disks. `PeerLink.tryEstablish` also refused the current hosts.

**Fix.** The leader appends an admission only after a verified majority has answered a round that began after the incarnation's first response.
A node with an uncommitted admission is not part of that majority, so the voters with one leader's uncommitted admissions stay a minority, even if the majority fails
right after the round. An admission takes up to one heartbeat interval and a round trip longer. No format changed.

**Safety.** The rejoin rule needs the entry to be appended after the leader saw the incarnation, and committed without it. Both still hold. Until the append, the leader counts
neither incarnation, and every log is as if the response had been delayed. `raft/model/rejoin.pml` already lets the leader append at any later time, so the models did not change.

**Limit.** If the current hosts fail one after the other, each former host is admitted by a working majority. That equals a move back, and the current disks are then really old.

**Tests.** `ElectionLimitsTest.currentHostsElectALeaderAfterFormerHostsConnectedDuringTheirRestart` and `LineageTest.leaderWithoutAVerifiedMajorityNamesNoIncarnation` fail without the fix.
On real processes, 0.4.0 had no leader after the first such restart, and the fix recovered from six of six.

Two tests relied on an admission by a leader without a majority. `RejoinTest.catchingUpWithADeposedLeaderVerifiesNothingEvenAfterARestart` now requires that there is none, and
`uncommittedBarrierVerifiesNothingEvenAfterARestart` covers the uncommitted one. The expected failure with two learners now uses an identity's revocation.
