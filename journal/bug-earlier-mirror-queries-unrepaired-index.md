# During an upgrade, a mirror of 0.4.0 still answered from an index that omits rows with empty arrays.

A model checking recorded histories found this remainder of [the omitted rows](bug-empty-array-hides-row.md). Under a new leader, the mirror's revocation by index found no key,
succeeded and left the grant.

**Cause.** Only 0.5.0 treats such an index as not ready. A body that finds no row writes nothing, so the leader never saw its query.

**Fix.** A new leader lists a violation of the empty key until the repair ends. Version 0.4.0 refuses queries while a row is listed as not indexed.

**Cost.** Running mirrors refuse lookups in such an index from the first new leader until its repair, even if no row has an empty array, and `waitForIndex` waits as long.
Each new leader meanwhile uses one revision to check the violation.

**Limits.** No new program takes part in the answer while the leader is of 0.4.0, which removes the violation. Mirrors and nodes of 0.3.0 ignore violations.

**Test.** `MixedVersionIndexTest.newLeaderListsAViolationThatStopsTheQueriesOf040Mirrors`.
