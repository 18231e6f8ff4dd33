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

A former host that restarted with the new `members` looked like a proxy, so neither nodes nor clients followed its move. Both now remember that a node has once announced the
configured endpoint as its own (`nodesFollowAMoveThatTheFormerHostHadAnnounced`, `runningClientFollowsAMoveThatTheFormerHostHadAnnounced`).

**Open.** A process that starts later has no such evidence. The minute then delays a real move (the expected failure `restartedNodeFollowsAPeerThatMovedWhileItWasDown`),
and a former host that already announces the new endpoint looks like a proxy (the expected failure `nodesFollowAMoveThatWasAnnouncedBeforeTheirStart`).
Keeping the evidence across restarts needs a new stored format. The source address of the peer's connection does not replace it, because a peer behind a proxy can dial directly too.

**Test.** `AdminOperationsTest.nodeThatHasNotRestartedDownloadsASnapshotFromMovedNodes`. Its first draft wrote no rows, needed no snapshot, and passed without the fix.
