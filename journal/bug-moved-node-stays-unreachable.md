# After a node had moved to a new endpoint, the running nodes still dialed its former one.

A model testing the nodes moved one as the docs describe, paused a follower past a compaction and killed the third node. The two connected voters committed nothing until the follower restarted.
etcd writes through other nodes failed while a moved node led.

**Cause.** The moved node's own connections carried Raft. Snapshot downloads, forwarded writes and the topology used the endpoint from the configuration that each node had started with.

**Fix.** While a peer is connected but its endpoint does not answer, `PeerEndpoint` also dials the one that it announces, and adopts it if that works. An endpoint that the peer
announced when it answered at the configured one is never dialed, so a failed proxy is not bypassed. A model that checked this restarted a node while a proxy was down, and it was bypassed at once.
That node cannot tell a proxy from a former host, so it now waits a minute first (`PeerEndpointTest`).

A model that checked this found that running Java clients, also of 0.4.0, did not dial a moved node either: the link to its former endpoint kept its node id.
That link no longer counts once it is down and the cluster advertises another endpoint (`AdminOperationsTest.runningClientFollowsMovedNodes`).
A third model ran the former host briefly, which made that link count again, so the new endpoint now stays until the link works (`runningClientKeepsAMovedNodeAfterItsFormerHostHasRun`).

**Open.** That minute also delays a real move (the expected failure `restartedNodeFollowsAPeerThatMovedWhileItWasDown`).
A former host that already announced the new endpoint looks like a proxy too (the expected failure `nodesFollowAMoveThatTheFormerHostHadAnnounced`).

**Test.** `AdminOperationsTest.nodeThatHasNotRestartedDownloadsASnapshotFromMovedNodes`. Its first draft wrote no rows, needed no snapshot, and passed without the fix.
