# During an upgrade, a mirror of 0.4.0 still answered from an index that omits rows with empty arrays.

A model checking recorded histories found this remainder of [the omitted rows](bug-empty-array-hides-row.md). Under a new leader, the mirror's revocation by index found no key,
succeeded and left the grant.

**Cause.** Only 0.5.0 treats such an index as not ready. A body that finds no row writes nothing, so the leader never saw its query.

**Fix.** A new leader lists a violation of the empty key until the repair ends. Version 0.4.0 refuses queries while a row is listed as not indexed.

**Cost.** Running mirrors refuse lookups in such an index from the first new leader until its repair, even if no row has an empty array, and `waitForIndex` waits as long.
Each new leader meanwhile uses one revision to check the violation.

**Limits.** No new program takes part in the answer while the leader is of 0.4.0, which removes the violation. Mirrors and nodes of 0.3.0 ignore violations.
Moving the leadership to the first new node is therefore no remedy. In rolling upgrades of three real nodes, a running mirror queried two rows, one with an empty array:

| State | Mirror of 0.3.0 | Mirror of 0.4.0 | Either, by key prefix |
|---|---|---|---|
| An old leader | 1 row | 1 row | 2 rows |
| A new leader | 1 row | `INDEX_NOT_READY` | 2 rows |
| An old leader again | 1 row | 1 row | 2 rows |
| After the repair | 2 rows | 2 rows | 2 rows |

**Test.** `MixedVersionIndexTest.newLeaderListsAViolationThatStopsTheQueriesOf040Mirrors`.
