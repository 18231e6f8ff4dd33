# `vouch` and `verify` failed when a connection closed, and a repeated `member replace` failed after it had taken effect.

CI found the first, in a submission that it refused: `vouchSucceedsIfALeaderIsElectedDuringItsDelay` failed with "connection is closed".

**Cause.** By the code, that submission's fence closed the connection to refuse one request, which failed all others on it. The leader that the vouch had just elected was enough
to trigger it. `AdminClient` had a similar flaw: it sent both calls once, on a shared connection that any other call's timeout closed.

**Fix.** The fence closes only the connections of older clients, which would otherwise reuse them. `AdminClient` sends each request but a status on a connection of its own,
and repeats `vouch` and `verify` on each node. It repeats a status request once if its idle connection turns out to be lost. A vouch also succeeds if a node refuses it because it has elected a leader by then.
`member replace` accepts an old id that the leader lists as removed.

**Cost.** One handshake for each attempt. `verify` takes 5 s to report an unreachable node.

**Tests.** `AdminOperationsTest.verifyOutlastsLostConnections` and `vouchOutlastsLostConnections`; `ClusterOperationsTest.replacesTheLeaderWithANodeThatNeedsASnapshot`; the test above, unchanged.
