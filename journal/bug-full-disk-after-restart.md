# Nodes that exited with a full disk stayed full after a restart

A model checking bulk deletes saw it with 0.4.0. A model fixing quotas then found two ways in which a node's own files keep its disk full.

**A log that no checkpoint can free.** Other files left 25 MiB on each of three nodes, so checkpoints failed. After 45 s a bulk delete resumed, and all nodes exited. Two exited again after a restart.
Bulk deletes now wait without a timeout once a node's files take 80% of the space that other programs leave. Reads and revocations continue.

**A superseded checkpoint.** It was deleted up to a second after the start, and a log write could fail first. The start now deletes it. Only the storage test shows this race: in two runs of real processes, the deletion came first.

**Limit.** If the next checkpoint does not fit, the operator must free or add space, after which running nodes recover by themselves. Deleting the stored checkpoint first would lose the node's data in a crash, on all nodes at once.
The rule was later [replaced](free-disk-space.md).

**Tests.** `OverdueCheckpointTest.failingCheckpointDelaysBulkDeletesBeyondTheTimeoutOnlyOnAnAlmostFullDisk` and `DiskFailureTest.startDeletesASupersededCheckpointThatFillsTheDisk`.
