# `certs renew` wrote an admin key into the directory of a reader that held a copy of the admin's public certificate.

A model testing access control suspected it from the code, and the `certs` command reproduced it.

**Cause.** The renewal took the identity and role from any `cert.pem` that the authority had signed.

**Fix.** The certificate's name must be that of the subdirectory, which the operator chooses. A subdirectory that was renamed needs its original name again.

**Rejected.** Requiring that `key.pem` matches: a symbolic link to the admin's key would pass, and a renewal that was interrupted between its two files
could not be repeated.

**Test.** `CertificateRotationTest.renewalRefusesTheCertificateOfAnotherIdentity`.
