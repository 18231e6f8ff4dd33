# A killed `restore` could not be repeated, and a node started on its directory without the data.

A model testing the operator's tools saw "already holds a node's data" on the second attempt, and `ready` then advised a `vouch`. The restore wrote the
identity first, so its remains looked like a node that had lost its log.

A restore now keeps a file named `restoring` in the directory until it is complete. A node refuses such a directory, so it never holds later commits,
and another restore may clear it.

Test: `StorageFormatTest.restoreThatIsKilledAtAnyOperationCanBeRepeated`.
