# A quoted patch replaced the whole row.

A model testing transaction files found it. A `put` takes its JSON as an object or as a string, but a `patch` in the string form saved that string as the row.

Cause: by RFC 7396, a patch that is not an object replaces its target. So did `null`, an RFC 6902 array of operations, and a patch that an application had serialized twice,
through every interface.

Fix: `JsonUpdates.applyPatch`, which the leader and a transaction's own reads share, refuses a patch that is not an object with `INVALID_VALUE`. That also protects clients of earlier releases.
Parsing the string in the `txn` command was rejected, because it would have fixed one interface and one of the four forms.

Cost: a program that replaced a row by such a patch must put it.

Test: `JsonUpdatesTest.patchThatWouldReplaceTheRowIsRefused`. It replaces two rows of the RFC's table, which expected the replacement.
