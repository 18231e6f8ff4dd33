# Open: 64 starts without a leader can make an intact disk count as damaged.

**Found** by a model that ran new seeds of `RaftSimulationTest`: 9003382 under random faults, and 9000327 with returning founders. Together with the disks that were really lost, a majority
was damaged, and no leader was elected. No safety invariant failed. It was not reproduced on real processes.

**Cause.** Each start without a marker adds an incarnation to the lineage, which keeps 64, among them the one that the node's own log names. If the node never received the entry that admits it,
it eventually drops that incarnation, and the peer that has the entry supersedes the disk.

**Untried fix**, for lack of time. Record an incarnation only with its first cold-start vote, or before its first response to a leader. Starts without either would then add none.

**Test.** `LineageTest.rebootLoopAfterAnInterruptedColdStartSupersedesNoDisk` is an expected failure.
