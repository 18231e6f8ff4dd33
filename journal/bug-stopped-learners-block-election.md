# Two learners, left by `member add` commands that timed out, kept three of five voters from electing a leader, and `safe-to-stop` approved.

Found by a model testing the nodes.

**Cause.** An election counts each silent learner after the first, and each configured node that the log does not know, as a voter that refuses. Nothing else applied that rule.

**Fix.** `member add` refuses an unreachable node while a learner is unreachable too, so timeouts leave at most one. `safe-to-stop` applies the rule of elections, and `status` explains it.

The first version also refused a running node, and so `member replace` of the stopped learner, which works in 0.4.0.

**Open.** Two learners that ran and then stop still cost one tolerated failure. Disregarding them is unsafe: the voters then see what former hosts see after their cluster has moved
and promoted both, where an election would lose commits although fewer than half of the voters lost data. `vouch --absent` ends the wait.

**Tests.** `AdminOperationsTest.additionsThatTimeOutDoNotPreventAnElection` and the two after it, and `runningNodeReplacesAMemberWhileALearnerIsStopped`. `ElectionLimitsTest` has the open case as an expected failure.
