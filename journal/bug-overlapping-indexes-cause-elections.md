# Creating hundreds of indexes with nested prefixes and long pointers caused repeated elections.

A model testing the core found it, also in 0.4.0, with 16 pointers of 1,000 characters in each index.

**Cause.** Each change of the catalog compiled, on the consensus thread, the pointers of every covering index once for each prefix.

**Fix.** A prefix's pointers are compiled when a row under it is first written.

**Test.** `IndexDeriverTest`.

**Second cause.** Each change of the catalog still discarded the compiled pointers. Beside a writer of all prefixes, a model that checked the fix saw three elections in each of two runs on a loaded machine,
and one in each control. `IndexDeriver.withCatalog` now compiles only a new index's pointers, and keeps the parser of each prefix whose indexes are the same.
`ArrayProductCostTest.newOrDroppedIndexDoesNotMakeAWriteCompilePointersAgain` checks the allocation; the elections were not measured again.
