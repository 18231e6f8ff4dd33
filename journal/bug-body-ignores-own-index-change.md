# A transaction body still queried an index that it had dropped, and did not see one that it had created.

A model testing the client library found it. The body's catalog was that of its read revision, without its own write. `TransactionBuffer.getCatalog` now applies that write.
The first version missed the restart of a failed build, as a model that checked it found.

**Tests.** `TransactionTest.bodySeesItsOwnCreationOrDropOfAnIndex` and `bodySeesItsOwnRestartOfAFailedBuild`.
