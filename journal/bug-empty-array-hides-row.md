# An index that starts with a key segment omitted rows whose shared array is empty.

Found by a model testing transactions and indexes.

**Symptom.** Under an index on `key:0, /actions/name, /actions/scope`, a query for `ann` returned one of her three rows, and a count guard passed.
The others had `"actions": []`, or only elements without those members. `verify` shares the extractor, and passed.

**Cause.** `ElementJoin` added the key segments to the tuples of the JSON fields, and such a row has no tuple. A value that is itself an array
shares that array among all pointers, so every index with a leading key segment and two JSON fields could be affected.

**Fix.** A row without a tuple gets one whose JSON fields are null. Existing indexes are repaired behind a replicated cursor, and answer
`INDEX_NOT_READY` until then. The repair waits until every member runs 0.5.0, because an earlier leader would not remove the new entries with their
rows. Until then a new leader follows the old rule too.

| Way to mark a repaired index | Outcome |
|---|---|
| A new trailing field | Running 0.4.0 mirrors would drop it when they encode the definition again |
| A second pass through the repair phase of 0.3.0 | It overwrites `startRevision`, which decides the entries of oversized old rows |
| A rebuild under a new id | Uniqueness is unchecked meanwhile, and an old violation fails the build |
| A high bit of `startRevision`, with the cursor that a complete index does not use | Chosen |

**Cost.** Such an index answers no new client, and no transaction under a new leader, from the start of the rolling upgrade to the end of its repair.
Running 0.4.0 mirrors [needed a separate fix](supported-releases.md), and gain the rows as they are added.

**Tests.** `IndexModelTest` compares the extractor with a separate model for every index of up to three of nine fields. `EmptyJoinRepairTest` covers
the repair beside writes and leader changes. Both failed with the fix disabled. `CompatibilityTest.indexGainsTheRowsWithEmptyArrays` opens data that
0.4.0 wrote. In one rolling upgrade of three nodes, with leadership moved to each node after each restart, `verify` passed at every step, and a
running 0.4.0 mirror went from 10,000 to 20,000 of 20,000 rows.
