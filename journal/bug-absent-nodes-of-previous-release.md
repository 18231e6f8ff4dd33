# Absent nodes of 0.6.0 kept serving after a recovery

**Found by** a model that tested real processes. In the middle of an upgrade, the only node of 0.7.0 was recovered alone.
The two absent nodes returned with 0.6.0, reached it, kept running, elected a leader, served a deleted grant and confirmed a put.

**Cause.** All members of the recovered cluster had run 0.7.0, so it counted as [upgraded](version-0.7.0.md) and answered `UNSUPPORTED_VERSION`.
A node searches for its cluster's successor only after `CLUSTER_MISMATCH`.

**Fix.** `ConnectionAcceptor` checks the cluster id before the version. The search itself uses a client connection, on which the version of 0.6.0 is still accepted.

**Cost.** A program with both a wrong cluster id and an unsupported version learns of the id first.

**Test.** `ClientConnectionTest.checksTheClusterIdBeforeTheVersion`.
