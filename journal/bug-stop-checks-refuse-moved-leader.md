# `safe-to-stop` and `member remove` refused a healthy leader that had moved to a new endpoint.

A model testing the operator's tools moved three nodes as the docs describe. With the last one as the leader, both commands failed with "node 2 reports no working link to nodes [3]".
It was a regression of the [check of the followers' links](bug-stop-checks-ignore-follower-links.md), and is in no release.

**Cause.** A node reports its links only on connections that it dialed. The followers dialed the leader's former endpoint until they restarted, and a link without a report counted as missing.

**Fix.** Running nodes [follow a moved peer](host-addresses.md).

**Failed attempt.** Counting a link as working if neither end had dialed the leader made the checks miss a partition between such followers.

**Tests.** `AdminOperationsTest.checksApproveAMovedLeaderThatNoFollowerCanDial` and `safeToStopRefusesAMovedLeaderWhoseFollowersArePartitioned`.
