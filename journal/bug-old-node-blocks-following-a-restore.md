# A running client did not follow a restore while one node of the old cluster answered.

A model testing the client library read it from the code, and scripted nodes confirmed it. A machine that was down during the restore and returns with its old directory is enough.

**Cause.** `ClusterConnections` considered another cluster only when no node of its own answered. That rule protects a client whose configured endpoints are former hosts.

**Fix.** It also does so when its cluster has had no leader for 2 s and no majority of the voters answers. The other cluster still needs most of the configured endpoints.
An old cluster that has a leader or a majority is never left, because it may be the real one.

**Tests.** `ClusterConnectionsTest`: `followsAnotherClusterWhileAMinorityOfTheFirstAnswersWithoutALeader`, and `staysWithALeaderlessMajorityWhoseFormerEndpointIsInAnotherCluster` against the opposite mistake.
