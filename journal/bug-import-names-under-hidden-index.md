# An import with a prefix-limited certificate skipped the check of similar names.

**Found** by a model testing the operator's tools: a writer limited to `grants/eu/` imported the column `User` under an index of `/user` on
`grants/`. The import succeeded, and the index omitted the row.

**Cause.** The check used `listIndexes()`, which omits every index that the identity may not read.

**Fix.** `CatalogReply` also gives a writer the key prefix and JSON Pointers of each hidden index that covers one of its prefixes. The index
stays unlisted and unreadable. Listing it would break `index list` of earlier clients, which counts the entries of each listed index.

**Cost.** One more field on connections of 0.5.0. Earlier clients do not receive it.

**Tests.** `AccessControlTest.importChecksNamesAgainstAnIndexWiderThanItsPrefix` and `hiddenIndexRevealsOnlyItsPointersAndOnlyToItsWriters`.
