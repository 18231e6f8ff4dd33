# The upgrade reinstated a revoked certificate that has several common names.

A model checking the security fixes found it: 0.4.0 revoked `CN=alice,CN=Users` as `Users`, and after the upgrade its etcd put was saved.

Cause: the [fix for such subjects](bug-two-common-names.md) changed their name, and every check compared only that name.

An `Identity` now has aliases: its other common names, and the whole subject where 0.4.0 used that. Every revocation check, and the guard against revoking
the caller or a member, covers them. A forwarded etcd write carries them to the leader. Cost: revoking a shared common name refuses all its certificates.

Tests: `CommonNameRevocationTest`, `OwnAuthorityTest.formerNameStillMatches`.
