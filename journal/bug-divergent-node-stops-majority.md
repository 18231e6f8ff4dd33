# Open: one node from a second history with the same cluster id stops a running majority.

A model testing the operator's tools found it on real processes, in 4 of 4 runs and also in 0.4.0. The data directories of a stopped cluster were copied,
and the copies ran and committed. Later, one node of the running original started on its copy, whose log was at least as current by term and index.

That node did not exit. The leader and all followers (2 of 3 nodes, or 4 of 5) became `damaged`, and requests failed with `NO_QUORUM`, also after that node was emptied.
`status` suggests `vouch`. While the divergent node ran, that made it exit with `DIGEST_MISMATCH`, and the intact nodes with `session ... is not open`,
apparently because they had taken its entries. No wrong answer was seen. A copy that never ran has no such effect.

**Cause.** `RaftContext.checkLineage` marks a disk as superseded if one peer's log is as current and names an incarnation that never ran on it, even on a leader with a
verified majority. `DigestMonitor` compares only applied indexes, so it acts too late.

**No fix was attempted.** The same rule stops [former hosts](bug-former-hosts-form-a-cluster.md), and too little time remained to test a change of Raft under faults.

**Test.** `LineageTest.reportOfOneDivergentNodeDoesNotStopARunningMajority`, as an expected failure. It does not cover the vouch.
