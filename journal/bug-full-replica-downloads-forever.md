# A node whose disk could not hold a snapshot downloaded it again without end.

A model added a replica with 48 MiB to a store of 80 MB. It repeated the download, `status` gave no cause, and `compact` failed.

**Cause.** Every failure was retried after 250 ms, and nothing compared the snapshot with the free space.

**Fix.** The node checks the free space before the first chunk. After any local failure the delay doubles up to 30 s, and `status` shows the cause. Failures of the sources keep the short delay.

**Cost.** The node notices freed space up to 30 s late.

**Test.** `SnapshotTransferTest.nodeWithoutSpaceFetchesNoChunkAndReportsTheCause` and `ReplicaTest.replicaWithoutSpaceBacksOffShowsTheCauseAndDelaysNoCompaction`.
