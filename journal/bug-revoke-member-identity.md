# `identity revoke` accepted the identity of a voter that was down, which then could not rejoin.

Found by a model testing access control.

**Cause.** A node knew the members' names only from the connections that it had accepted since its start.

**Fix.** The leader records each connected member's name in the membership. That costs one entry when a name changes. Version 4 of the membership has no room for
names, so until every member runs 0.5.0 only the earlier check applies. A rolling upgrade ends with every member connected, so all names are recorded then.

**Test.** `CertificateRotationTest.identityOfAStoppedMemberIsNotRevokedAfterTheOthersRestart`.
