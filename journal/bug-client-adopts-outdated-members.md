# Running clients adopted the outdated members of a node that was catching up, and lost the cluster.

A model testing nodes replaced the configured endpoints one at a time, and killed the leader while its replacement replayed the log. The cluster recovered,
but a running `Mirror` and `StoreClient` kept reporting `NO_QUORUM` with no reachable node (C14, C29). Version 0.4.0 has the bug too.

**Cause.** A node that catches up reports the current leader with each earlier membership. During the election, only that topology named a leader,
so `NodeLinks.discoverMembers` closed every discovered link that it did not list.

**Fix.** Any node's topology can add links, but only the leader's own removes them. A client that cannot reach the leader keeps dialing removed members.
`watch` and the continuous backup replace their members only after a successful probe, and `AdminClient` keeps none.

**Tests.** `ClusterConnectionsTest.keepsMembersThatACatchingUpNodeOmits` and `removesMembersThatTheLeaderOmits`.
