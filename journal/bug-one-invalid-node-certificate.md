# One node with an expired certificate made every administrative command fail, `identity revoke` and `backup` included.

Two models, testing access control and the operator's tools, found it independently. Commits continued, so an identity that could not be revoked kept writing.

**Cause.** A failed TLS handshake is `UNAUTHENTICATED`, whichever side's certificate is at fault, and `StatusQuery` took one node's answer for that of all.
`BatchStream` shared the mistake: a short outage beside such a node ended a `watch` or a continuous backup.

**Fix.** As for mirrors, that failure is final only if most endpoints give it. Otherwise the node counts as unreachable.

**Tests.** `CertificateRotationTest.administrationContinuesBesideANodeWithAnUntrustedCertificate` and `streamOutlastsAnOutageBesideANodeWithAnUntrustedCertificate`.
