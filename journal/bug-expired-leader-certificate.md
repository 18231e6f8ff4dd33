# A leader with an expired certificate stayed leader, so no new client could write although a majority had valid certificates.

A model testing access control found it. 0.4.0 has it too.

**Cause.** Connections between nodes outlast an expiry, so the leader kept its majority, but no client or forwarding follower could open a connection to it.

**Fix.** A node whose own certificate has expired reports the maximum lag in its pings, which excludes it as a successor. As leader it transfers once a
majority does not lag. Each node checks only its own certificate, so a clock that is ahead causes one transfer, and none back. If all certificates expire
together, the leader stays and open connections keep working. No message changes.

**Regression.** A model testing the etcd API found that open clients of the former leader could no longer write: it cannot forward, and gRPC keeps a
live connection. An expired node now sends GOAWAY when it fails to forward a write to a known leader. A failure during an election, or a timeout under the
leader that it last reached, closes nothing.

**Cost.** The etcd writes that precede the GOAWAY fail. A client that has no endpoint with a valid certificate then cannot read either, until a renewal.
A leader whose clock is behind transfers late by that offset.

**Rejected.** The expiry in a peer's TLS session does not show whether it is a valid successor, because the session outlasts a renewal.

**Tests.** `CertificateRotationTest.leaderWithAnExpiredCertificateTransfersLeadership` and `expiredNodeClosesAnEtcdConnectionOnlyIfAnotherNodeLeads`,
`DelayMatrixTest.leaderWithMaxLagHasASuccessorOnlyIfAMajorityDoesNotLag`
and `nodeWithMaxLagNeverSucceedsASlowLeader`.
