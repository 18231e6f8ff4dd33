# A read went back after a mirror's `KEYSPACE_NOT_FOUND`

A model found it by reading the fix for [rejections](bug-read-goes-back-after-rejection.md).

**How it showed.** A fresh read of a partial mirror failed with `KEYSPACE_NOT_FOUND` after a drop, and the minimum revision of the process stayed below the drop.
The next default read of that mirror, or of another, could lack it and the commits before it. A failed `connect()` did the same.

**Cause.** That error comes from a probe. The node announced its revision ahead of it, but `Prober` recorded the revision only of successful probes.

**Fix.** `Prober` records the revision of each refusal, which also covers a feed that ends with this error. A mirror raises the minimum when it first learns of the drop, and for each fresh read that it fails.
Raising it at every refused probe was rejected: the other partial mirrors of the process would have to ask for a newer revision four times a second.

**Cost.** Once that mirror knows of the drop, its default and stale reads wait for up to 2 s and then fail with `STALE`, if its copy precedes the drop. They continued for up to 2 s, or for the caller's bound.

**Tests.** `RevealedRevisionTest.droppedKeyspaceOfAMirrorRaisesTheMinimumRevision` and `unknownKeyspaceOfAMirrorRaisesTheMinimumRevision`.
