# A leader's crash during the addition of a stopped replica blocked elections

A model suspected it from the code, and the Raft simulation reproduced it. The voters' configuration listed a stopped node, and the leader of three crashed
after the first of the two entries that add it as a replica had committed. The other two elected no leader in 60 s.

**Cause.** A pending replica counted as a possible voter that refuses, because its entry might never commit. Two grants are no majority of four.

**Fix.** A candidate disregards a replica that its committed membership lists, pending or not. Such an id can never have become a voter.

**What remains.** A candidate that does not know of the commit, as after its own restart, still counts the node, exactly as it did before the addition began.
That is the rule for [former hosts](../docs/consensus.md#former-hosts). Starting the replica or the third voter ends the wait, and it cannot occur if
only the replica's own configuration lists it.

**Test.** `ReplicaTest.leaderCrashBetweenTheEntriesOfAStoppedReplicaBlocksNoElection`.
