# Open: a running client does not follow a restore while one node of the old cluster answers.

A model testing the client library read it from the code, and scripted nodes confirmed it. A machine that was down during the restore and returns with its old directory is enough.

**Cause.** `ClusterConnections` considered another cluster only when no node of its own answered. That rule protects a client whose configured endpoints are former hosts.

**Attempt, undone.** 0386e4f8 also left a cluster that had had no leader for 2 s and no answering majority. A model that checked it reused two removed nodes' endpoints for a
staging copy, and interrupted production for 5 s: the mirror moved to staging for good, returned a deleted grant and saved a put there. The client cannot tell that
from a restore, and a refusal is safer than a wrong answer.

**Tests.** `ClusterConnectionsTest.followsAnotherClusterWhileAMinorityOfTheFirstAnswersWithoutALeader`, an expected failure.
