# A stream kept the rights of a replaced certificate

Found by a model that tested real processes.

## How it showed

A full mirror's certificate was replaced by one with key prefixes. The mirror committed with the new rights, but still received and served all keys; in the test, for the whole minute that it waited.

## Cause

`NodeLink` replaces its connection when the certificate changes. The stream has a connection of its own, which stayed until it failed or the old certificate expired.

## Fix

`Subscription` reconnects once the link to its source has connected with the new certificate. Waiting for that keeps the stream of a mirror whose new certificate the nodes do not accept.
Change feeds use the same class. A renewal costs one handshake, during which the mirror serves on.

Replacing the files does not take rights from whoever holds the old key. Only `identity revoke` does.

## Test

`CertificateRotationTest.fullMirrorStopsFollowingOnceItsCertificateHasKeyPrefixes`
