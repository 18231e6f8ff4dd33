# After a `vouch` and a `restore`, a guard on a lost commit's revision matched the abandoned write again.

A model testing vouches found it on real processes. `readAtLeast` and the barrier confirmed that revision too.

**Cause.** Restored rows keep their revisions, but only checkpoints held the ranges that make [a revision ambiguous](bug-guard-matches-abandoned-write.md).

**Fix.** A backup's attachment ends with the ranges, which 0.4.0 ignores. A restore of a continuous backup takes those of its newest snapshot and of the batches after it.
The new cluster inherits them without their terms, because its own terms start again.

**Cost.** A new client of a restored cluster makes one quorum read to learn the ranges. Loading a state of a continuous backup also reads the segments after its newest snapshot.
A backup that ended before the vouch has no range.

**Rejected.** Treating every restored revision as ambiguous needs no format change, but would fail the first guard on each row after any restore.

**Test.** `RestoreAfterVouchTest`.

**Regression.** A model that checked 80df97b5 found a mirror that refused all reads after such a restore, because its floor from the former cluster lay in an inherited range.
That floor is now exempt (`ClusterConnectionsTest.floorOfTheFormerClusterMayBeLostInTheRestoredOne`).
