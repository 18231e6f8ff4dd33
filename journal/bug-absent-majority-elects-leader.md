# Absent nodes that are a majority can elect a leader of the old cluster after a `recover`. Open.

A model found it while designing [`recover`](recover.md). Node 1 of three is recovered alone. Nodes 2 and 3, which were only stopped, start again and cannot reach it.
They elect a leader, and serve rows that the new cluster has since changed.

**No fix is possible.** Nodes 2 and 3 see the same disks, markers and messages in two executions:

1. Node 1 has failed for good, and nobody ran `recover`. They are a majority and must resume.
2. Node 1 was recovered while they were stopped, and is now partitioned from them.

| Remedy | What it breaks |
|---|---|
| `recover` needs a majority of the voters | The loss of most machines, which is the command's purpose |
| An election needs every voter, or does after a pause of some length | The tolerance of one failure, in execution 1 |
| `recover` waits until a lease of the old cluster has ended | Nothing bounds it: a majority renews its own lease |
| Applications refuse the old cluster | A process that has reached the new one already [does](one-history.md). A new process that reaches only nodes 2 and 3 sees the same in both executions. |

Keep absent nodes stopped, or empty their directories.

Test: `RecoveryOutageTest.absentMajorityThatCannotReachTheNewClusterElectsNoLeader` is an expected failure.
