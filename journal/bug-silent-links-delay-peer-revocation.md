# Open: a mirror behind silent links sends snapshot chunks to a revoked identity for about 8 s.

A model testing revocation found it with real nodes, a real mirror and a mock peer as the requester. The chunks precede the revocation.

| Silent links of the serving mirror | Revoked | Chunks served after `identity revoke` returned |
|---|---|---|
| All | The requester | For 8.0 s, although its own reads are `STALE` after 2 s |
| The leader's | The mirror, then the requester | For 7.4 s, although both followers refuse the mirror |
| None, the leader's, or the followers' | The requester | None |
| One or both followers' | Both | None |

**Cause.** In `ClusterConnections.publishProblem`, a link to the leader overrides the other nodes' refusals, and a link counts until `SilenceDetector` (5 s) and
a dial (3 s) have timed out. No fix was attempted, for lack of time.

**Test.** `ClusterConnectionsTest.refusesPeersIfOnlyASilentLeaderKeepsTheConnectionOfARevokedClient` shows the second row, as an expected failure.
