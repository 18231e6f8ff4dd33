# A node that returned after `vouch --absent` served commits that the vouch had lost, also to fresh reads.

Found by a model testing the nodes. `ready` and `verify` succeeded meanwhile.

**Cause.** The node had a checkpoint with lost commits. It ignored the entries that contradicted them, so it never received the membership
that omits its incarnation and stayed verified. It then compared the leader's read index with the applied index of its own history.

**Fix.** A follower requests a read index only once its log has an entry of the leader's term, which makes it a prefix of the leader's.
When a position that the leader has committed contradicts its own committed entries, it records a damaged disk and exits. A contradiction
alone is no proof, because a node with a rolled-back term may follow a deposed leader. If the follower has compacted past the probed index,
the leader now probes at the follower's base, where the difference shows. No message changed.

The node exits instead of discarding its data: its disk may be the only copy of the lost commits.

**Test.** `AbandonedHistoryTest`. The invariant `NoAbandonedHistory` checks in every random simulation that no other node reaches that conclusion.
