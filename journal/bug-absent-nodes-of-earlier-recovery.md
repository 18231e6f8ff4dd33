# Absent nodes of an earlier recovery served its rows

**Found by** a model that tested real processes. A cluster was recovered, and later recovered again from the same old disk, without the other two nodes.
Those reached the new cluster, kept running, elected a leader and served a grant of the first recovery.

**Cause.** A node stopped only for a cluster that had its own as a predecessor. These two clusters had only a common one.

**Fix.** A node also stops for a cluster that has a leader, has removed it, shares a predecessor with it, and has higher revisions. Each recovery starts at the time in microseconds, so that is the later one.
The node takes its predecessors from its recovery record and its whole log, because it applies nothing without a leader.

Stopping for any such cluster was rejected: a sole voter of an *earlier* recovery that returns would then stop the current cluster. The disks differ in nothing but their revisions.

**Limit.** If the clocks of the second recovery are behind the first, the order is wrong, unless `--above-revision` was passed.

**Tests.** `RecoverCommandTest.absentMajorityOfAnEarlierRecoveryOfTheSameDiskStops`, and `nodeOfAnEarlierRecoveryStopsNoLaterOne` for the other order.

**Regression.** A model found that a sole voter of the *earlier* recovery stopped a voter of the later one for good, if that voter had entered its cluster but lacked the founding entries.
Its recovery record named the shared predecessor, while its log still ended below the skip. Now a node compares revisions only once its log has reached the term of its recovery's plan,
and takes its predecessors only from its log and its applied state. Until then it cannot lead, so it need not stop.
Test: `RecoverCommandTest.nodeOfAnEarlierRecoveryStopsNoVoterThatLacksTheFoundingEntries`.
Not covered: a node that joined empty has no plan, so while it copies a log with two recoveries it compares the revisions of the first.
