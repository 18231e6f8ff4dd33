# A transaction that listed the indexes, or caught a query's failure, committed although the indexes had changed.

A model testing transactions found it: a migration dropped `by_email` if `listIndexes()` showed the old definition. Another server
replaced it with a unique index between that read and the commit. The migration dropped the new index, and a duplicate was saved.
A caught `INDEX_NOT_FOUND` had the same effect, and so had a caught `IllegalArgumentException` for a query that did not fit its index.

**Cause.** Reading the catalog only asked for a fresh view. The request carried nothing for it, so the leader saw a blind write.

**Fix.** `CommitRequest.readsCatalog` conflicts with any creation, drop or change of state of an index after the read revision.
Every exception from resolving an index query sets it. A backfill's progress does not count, or such a body would starve during
a build. A new leader knows no earlier change, so the body runs once more after a failover. It costs one byte in each request.

Setting the flag for every use of the catalog would be simpler, but count guards and typed writes would then conflict with unrelated indexes.

| Method of `Transaction` | Makes the attempt run again |
|---|---|
| `get`, `getRow`, `getAll` | A write of the key, absent or not. After an own put or delete nothing is read; after an own increment the stored row is. |
| `prefetch` | Nothing: it returns nothing. |
| `find`, `findPage`, `forEach` by key | A write in the range that it consumed |
| The same by index | A change of members in the consumed range, a write of a returned row, the drop of the index |
| `findKeys`, `findKeyPage`, `forEachRawKey`, `count` | A write in the key range; by index, a change of members or the drop of the index |
| A query or count guard that throws for its index; `listIndexes` | Any creation, drop or change of state. On a mirror the view is also confirmed as current. |
| `getRevision` | On a mirror, a view that the store does not confirm as current |
| `put` of a typed row that was observed | A write of that row, which it reads to keep unknown members |
| Other `put`, `replace`, `delete`, `increment` | Nothing: they read nothing. After `validateWrittenKeys`, a write of a put or deleted key. |
| `requireModRevision`, `requireAbsent` | Nothing: the leader evaluates them at the commit's revision. |
| `requireCountAtMost`, `requireCountAtLeast` | The drop of the index whose id they carry; the count is evaluated at the commit's revision. |
| `createIndex`, `dropIndex` | Nothing: the leader resolves the name at the commit's revision. |
| `beforeCommit` | If the action throws on a mirror, a view that the store does not confirm as current |

Not validated: a build's `backfillCursor`, and whether a typed read refuses a misspelled row because its member is indexed. The row itself is validated.

**Tests.** `ReadValidationTest`, `ConflictDetectionTest.readOfTheCatalogConflictsWithTheEndOfABuildButNotWithItsProgress`.
