# `member remove` and `safe-to-stop` approved a follower although the leader's remaining links were too slow for an election.

A model testing the operator's tools gave both links of node 3 a round trip of 920 ms, and removed node 2 of three voters. After a restart of node 3, no leader was elected. 0.4.0 does the same.

**Cause.** `ElectionCheck` applied the limit on the round trip only to links between followers. For the leader, a connection sufficed.

**Fix.** The limit applies to every link, and the refusal names the leader's slow links.

**Cost.** Right after another follower starts, the approval waits up to 0.7 s for the measurement of its link.

**Tests.** `AdminOperationsTest.checksOfAFollowerDoNotCountSlowLinksOfTheLeader`. `safeToStopApprovesAFollowerRightAfterOtherFollowersStart` checks that the wait causes no refusal.
