# `safe-to-stop` missed a stopped node that only the configuration of a running non-member listed.

A model testing the operator's tools began a growth from three nodes to five: node 2 listed 1-4, node 4 ran and listed 1-5, and node 5 had not started.
After the approved leader was killed, writes failed with `NO_QUORUM`. 0.4.0 does the same.

**Cause.** `ElectionCheck` read only the configurations of members. A candidate adds those of all nodes that respond.

**Fix.** The check follows the configurations of running nodes transitively.

**Test.** `AdminOperationsTest.safeToStopCountsAStoppedNodeThatOnlyARunningNonMemberLists`.
