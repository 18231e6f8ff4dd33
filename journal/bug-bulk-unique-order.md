# Under a unique index, a later commit of an import overtook an earlier one, so the bad row was saved and a good one blamed.

A model testing the operator's tools found it in 11 of 32 imports. `BulkWriter` ordered only commits that share a key, but rows also depend
on each other through unique entries. `revert` already orders its rows by those entries.

**Fix.** A commit that puts or deletes a key under a unique index starts only when all earlier ones are saved, which also covers retries and
failovers. So does every commit while the catalog is unknown, older than a second, or possibly incomplete because of the client's key prefixes.
A unique index that is created during a job can therefore go unnoticed for a second.

**Cost.** Such a job sends 157 small rows per round trip. With three nodes on loopback and three shared cores, importing 100,000 rows took
8.0 and 4.3 s instead of 6.6 and 3.3 s. Without a unique index it took 3.1 s twice, against 3.1 and 2.7 s.

**Tests.** `BulkWriterTest.retriedCommitKeepsItsOrderUnderAUniqueIndex`, `UniqueIndexCoverageTest`.
