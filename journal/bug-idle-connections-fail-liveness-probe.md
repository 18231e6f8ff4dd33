# 256 idle connections without a certificate failed the liveness probe.

Found by a model testing the probes. Kubernetes would have restarted each such node after a minute.

**Cause.** At its limit, the monitoring port refused the new connection.

**Fix.** `ConnectionLimiter` closes an old one: of the address that has the most, the oldest that has sent nothing, or else the oldest.
Closing the oldest alone was rejected untried: a client that reconnects at once cycles through all 256 within a TLS handshake.

**Limit.** A client at the kubelet's own address that sends data and reconnects at once, or one with 256 addresses, can still evict a probe.

**Tests.** `MonitoringServerTest.idleConnectionsDoNotFailTheLivenessProbe` and `ConnectionLimiterTest`.
