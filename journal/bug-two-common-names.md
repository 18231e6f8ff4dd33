# A certificate with the subject `CN=alice,CN=Users,...` got the name `Users`, so revoking `alice` had no effect.

A model testing access control found it with the default subject form of Active Directory.

Cause: `LdapName.getRdns` starts at the least specific part, and `CertificateIdentity` took the first common name. It also missed a common name in a
part with several attributes. It now takes the most specific one. Refusing such subjects would have locked those users out.

Cost: such identities change their name on upgrade. A revocation under the old name [still applies](bug-upgrade-reinstates-identity.md).

Test: `OwnAuthorityTest.nameIsTheMostSpecificCommonName`.
