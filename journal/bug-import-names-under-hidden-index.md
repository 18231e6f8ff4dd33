# An import with a prefix-limited certificate skipped the check of similar names.

**Found** by a model testing the operator's tools: a writer limited to `grants/eu/` imported the column `User` under an index of `/user` on
`grants/`. The import succeeded, and the index omitted the row.

**Cause.** The check used `listIndexes()`, which omits every index that the identity may not read.

**First fix, replaced.** fbb34276 gave a writer the key prefix and all JSON Pointers of each hidden index over its prefixes. That disclosed more than 0.4.0.
Listing the index would also break `index list` of earlier clients, which counts the entries of each listed index.

**Fix.** The import sends each new member name in a `CatalogRequest`. The reply has the writer's own prefixes, and the pointers only as far as those
names reach. A put tells a writer as much, also in 0.4.0: the rejection of a value of the wrong type names the index and the pointer.

**Cost.** Two more fields on connections of 0.5.0, and under a hidden index a read for each row with a new name.

**Tests.** `AccessControlTest.importChecksNamesAgainstAnIndexWiderThanItsPrefix`, `importChecksNestedNamesThatAppearInLaterRows` and `hiddenIndexConfirmsOnlyNamesThatItsWriterSends`.
