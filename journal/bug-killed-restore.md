# A killed `restore` could not be repeated, and a node started on its directory without the data.

A model testing the operator's tools saw "already holds a node's data" on the second attempt, and `ready` then advised a `vouch`. The restore wrote the
identity first, so its remains looked like a node that had lost its log.

A restore now keeps a file named `restoring` in the directory until it is complete. A node refuses such a directory, so it never holds later commits,
and another restore may clear it.

A model testing disk faults then killed a restore at its last sync. The directory was complete, but the cluster id had not been printed, and the repetition was refused.
The file is now renamed to `restored`, which a node deletes before it writes. While it exists, a restore of the same backup for the same node may clear the directory.
Printing the existing id was rejected: other nodes may have run with it, and its revisions would be reused.

Tests: `StorageFormatTest.restoreThatIsKilledAtAnyOperationCanBeRepeated` and `completeRestoreCanBeRepeatedUntilANodeOpensIt`, `AdminCommandsTest.repeatsACompleteRestoreOnlyWithTheSameBackup`.
