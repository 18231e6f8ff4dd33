# `certs renew A B` did not report that it had renewed A when B failed.

A model testing the operator's tools saw it. The error named only the cause. It now ends with `(renewed: A; not renewed: B)`,
and a malformed name is refused before any renewal.

Test: `CertificateRotationTest.failedRenewalNamesTheRenewedCertificates`.
