# `backup FILE` could pair a snapshot with an older list of revoked identities.

A model found this by reading the code; it was not reproduced on a cluster. The list came from a status that preceded the choice of the snapshot.
A revocation, a commit and a second checkpoint in between would give a file with that commit but without the revocation.

The download now starts again with a new status if the snapshot's revision exceeds that of the status.

Test: `StatusChecksTest.statusThatPrecedesASnapshotDoesNotSupplyItsRevokedNames`, which covers the check but not the race.
