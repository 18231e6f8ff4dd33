# New commits took the revisions of those that a `vouch` had lost, and a restore with a slow clock could do the same.

A model auditing the promises found both in the documented caveats. A guard, a watcher or a transaction that held a lost revision then took other data for its own.

**Cause.** A vouched leader continued at the end of its log. `restore` had replaced its refusal of a slow clock with "a day after the backup", which two restores share.

**Fix.** The vouch records a minimum revision in the membership: the time in microseconds, or a random distance if the clock is behind the log. A leader that finds the store
below it first commits one empty batch that skips there. That needs no other state, and survives a failover. The batch empties the conflict window, or a transaction that had
read a lost commit would pass validation. It also compacts the etcd history, so that watchers list again.
`restore` refuses a clock that is provably slow. `--above-revision` keeps a backup restorable whose own cluster was restored with a fast clock.

| Rejected option | Why |
|---|---|
| Reset the revision as a snapshot does | A vouch that lost nothing would end every continuous backup and reload every mirror. A batch keeps the hash chain, which tells the two cases apart. |
| Derive the revision from the vouch's term | A cluster that was vouched for under 0.4.0 would skip during its upgrade, under old mirrors. |
| Write a checkpoint after every skip | Tried. A node that missed a second vouch then always had lost commits in its checkpoint, and exited instead of rejoining. A node now writes it only when an older client needs it. |
| Skip a fixed count | Two vouches for one disk would meet, and a large count would overtake the clock of a later restore. |

**Cost.** Version 2 of the change batch, and a field in version 5 of the membership. After any vouch, older clients load a snapshot and etcd watchers list again.

**Limits.** Only an upgraded membership stores the minimum, so the vouch completes the upgrade without the absent members. It cannot while a remaining node runs 0.4.0. A clock that is behind only a restore or vouch which the
disk or backup does not know gives a lower revision than that one; it is the same only if the clock is within as many microseconds as that history has commits.

**Tests.** `VouchRevisionTest`, `RevisionSkipTest`, `UpgradeTest`, `RestoredClusterIdTest` (with the slow clock as an expected failure), `DisasterRecoveryTest.onlyACurrentSubscriberOfTheKeptHistoryFollowsAVouch`.
