# Open: while an old node answers, a running client does not follow a restore on other addresses, or one that started beside the old leader.

A model testing the client library read it from the code, and scripted nodes confirmed it. A machine that was down during the restore and returns with its old directory is enough.

**Cause.** `ClusterConnections` considered another cluster only when no node of its own answered. That rule protects a client whose configured endpoints are former hosts.

**Attempt, undone.** 0386e4f8 also left a cluster that had had no leader for 2 s and no answering majority. A model that checked it reused two removed nodes' endpoints for a
staging copy, and interrupted production for 5 s: the mirror moved to staging for good, returned a deleted grant and saved a put there. It had counted the configured endpoints, which were outdated.

**Partial fix.** `RestoreDetector` also requires a restored cluster's id at the advertised endpoints of most old voters, both as the last leader listed them and as each answering old node does.
The old cluster then has no majority at its own addresses. A cluster that once answered beside an old leader and majority never qualifies.

**Open.** The remaining cases look to a client exactly like that staging copy. Conversely, a restored staging copy that takes the addresses of most current voters during an outage
looks like a restore. Clients now follow it although an old node answers, as they did before if none answered. `expectedClusterId` prevents both.

**Tests.** `ClusterConnectionsTest.followsAnotherClusterWhileAMinorityOfTheFirstAnswersWithoutALeader`, `RestoreDetectorTest`. `ClusterConnectionsTest.followsARestoreThatStartedBesideTheOldLeader` is an expected failure.
