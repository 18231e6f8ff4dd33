# A revoked mirror kept sending snapshot chunks to revoked identities.

A model testing peers with TLS found it, also in 0.4.0. It lasted until the mirror's spool expired, a minute after its load.

**Cause.** A mirror learns of revocations from the nodes, which had disconnected it.

**Fix.** A mirror serves peers only while it is connected to a node. Requiring a leader would disable peers during the failover that they are for.
A model that checked this kept one connection open with a paused node, so without a leader, a refusal by any node now ends the service too.

**Still open.** [Silent links](bug-silent-links-delay-peer-revocation.md) delay the refusal by about 8 s.

**Test.** `ClusterConnectionsTest.refusesPeersWhileNoNodeCanReportARevocation`.
