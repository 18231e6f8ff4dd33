# A download on a slow link never received its manifest.

A model added a replica over 5 Mbit/s to five voters whose manifest had 0.85 MB. It never caught up.

**Cause.** All nodes send their manifests at once, and each had a fixed 5 s.

**Fix.** The timeout of a manifest or an attachment restarts while bytes of a message arrive.

**Test.** `ManifestTransferTest.manifestMayTakeLongerThanTheTimeoutWhileItArrives`.
