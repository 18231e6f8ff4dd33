# A leader with an expired certificate stayed leader, so no new client could write although a majority had valid certificates.

A model testing access control found it. 0.4.0 has it too.

**Cause.** Connections between nodes outlast an expiry, so the leader kept its majority, but no client or forwarding follower could open a connection to it.

**Fix.** A node whose own certificate has expired reports the maximum lag in its pings, which excludes it as a successor. As leader it transfers once a
majority does not lag. Each node checks only its own certificate, so a clock that is ahead causes one transfer, and none back. If all certificates expire
together, the leader stays and open connections keep working. No message changes.

**Cost.** etcd clients that are still connected to the former leader can no longer write through it, as with any follower that cannot open a connection.
A leader whose clock is behind transfers late by that offset.

**Rejected.** The expiry in a peer's TLS session does not show whether it is a valid successor, because the session outlasts a renewal.

**Tests.** `CertificateRotationTest.leaderWithAnExpiredCertificateTransfersLeadership`, `DelayMatrixTest.leaderWithMaxLagHasASuccessorOnlyIfAMajorityDoesNotLag`
and `nodeWithMaxLagNeverSucceedsASlowLeader`.
