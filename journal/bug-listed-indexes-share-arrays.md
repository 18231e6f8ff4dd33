# `listIndexes()` on a mirror returned the arrays of the mirror's own catalog.

A model testing the client library modified a returned `keyPrefix`, also in 0.4.0. Transactions then counted without their own writes, and the cache directory stored the modified catalog.

**Cause.** Definitions are records with array components, and the view returned them as they were.

**Fix.** It returns copies.

**Test.** `TransactionTest.listedIndexesAreCopies`.
