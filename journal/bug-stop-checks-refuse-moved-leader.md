# `safe-to-stop` and `member remove` refused a healthy leader that had moved to a new endpoint.

A model testing the operator's tools moved three nodes as the docs describe. With the last one as the leader, both commands failed with "node 2 reports no working link to nodes [3]".
It was a regression of the [check of the followers' links](bug-stop-checks-ignore-follower-links.md), and is in no release.

**Cause.** A node reports its links only on connections that it dialed. The followers dial the leader's former endpoint until they restart, and a link without a report counted as missing.

**Fix.** A link counts as working if the leader is connected to both ends, and neither has dialed it. A peer that has dialed it but whose report is late still proves no link.

**Cost.** As in 0.4.0, the checks miss a partition between two such followers. Detecting it needs reports on accepted connections, which would change the traffic from which leader placement measures loss.

**Test.** `AdminOperationsTest.checksApproveAMovedLeaderThatNoFollowerCanDial`.
The cost is an expected failure, `safeToStopRefusesAMovedLeaderWhoseFollowersArePartitioned`.
