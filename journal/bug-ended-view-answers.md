# An ended view answered `listIndexes()` and `getRevision()`.

A model testing the client library found the first. Both values are on the heap, so neither the engine nor a request noticed that the view was closed.
`ReplicaView` and `RemoteView` now check it themselves.

**Test.** `ReadGuaranteesTest.endedViewAnswersNothing`.
