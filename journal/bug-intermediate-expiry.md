# Connections and resumed TLS sessions outlived an expired intermediate certificate.

A model testing access control read it from the code: `CertificateIdentity.getExpiryMillis` used only the leaf. It was not run on a real node.

It now takes the earliest expiry of the chain that the client sent. It skips roots, and certificates that had expired before the session was created:
a handshake accepts a chain with those, so counting them would close valid connections at once.

Tests: the two session cases of `OwnAuthorityTest`, which use a stub session and fail without the fix.
