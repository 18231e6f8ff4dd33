# Not reproduced: a saved commit might skip the revision floor and keep its window slot if the wait for its mirror failed.

A model reading `TransactionRun` suspected it, because both steps follow `waitForOwnCommit` with `thenRun`. That future never fails:
`ReplicaWaiters` completes it normally at the read timeout, when reads are refused and when the client closes. A call that is aborted meanwhile raises the floor in its final step.

**Test.** `MirrorTest.ownCommitThatTheStreamDoesNotDeliverStillRaisesTheFloor`, which passed without a change.
