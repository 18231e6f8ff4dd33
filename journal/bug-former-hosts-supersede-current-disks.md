# Open: running former hosts can make intact current disks count as damaged, and the cluster then has no leader.

**Found** by a model testing the nodes, also in 0.4.0. Three nodes moved in turn with copied disks, all former hosts ran again, and two current nodes were down for 13 s.
Writes failed with `NO_QUORUM`, also after the former hosts had stopped. No write or stale read was accepted.

**Cause**, from logs and code. The former hosts connect, and `FollowerProgress.startIncarnation` appends their admissions before the leader resigns. Those cannot commit, but
`PeerLinks.sendHeartbeat` reports their incarnations, so `checkLineage` supersedes both current disks. `PeerLink.tryEstablish` also refuses the current hosts.
The run exceeds the [assumption](../docs/consensus.md#assumptions) that counts a running former host as a lost disk.

**Untried fix.** Append an admission only after a verified majority has answered a round that began after the new incarnation's first response. A leader without a majority
then appends none. A majority that fails between that round and the commit still leaves the entry. Check it in `raft/model/rejoin.pml` first.

**Test.** `ElectionLimitsTest.currentHostsElectALeaderAfterFormerHostsConnectedDuringTheirRestart` is an expected failure.
