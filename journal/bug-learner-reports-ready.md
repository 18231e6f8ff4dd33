# A learner's `/readyz` was 200, and a removed follower claimed that the cluster had no leader.

A model testing monitoring found both, also in 0.4.0. `/readyz` promises a node that may vote, but checked only that it had caught up. It now also requires a voter.

A removed follower does not receive the entry that removes it, so its status now names both possible causes.

**Test.** `MonitoringServerTest.learnerThatHasCaughtUpIsNotReady`.
