# Repeated deletions of an empty prefix kept the readers of an enclosing range from committing.

A model testing hot entries found it: beside 200 such deletions a second, a body of 20 ms ended with `CONFLICT` after about 400 attempts.

**Cause.** The fix for [killed imports](bug-killed-import-writes-after-deletion.md) made a prefix deletion conflict with every read in its range.
Leases still deferred a commit only for the rows that it changed.

**Fix.** `LockTable` also offers a range deletion to each lock in its range.

**Cost.** The leader visits every lock queue for such a commit, which can wait for a lease like any other write.

**Test.** `OverlappingLeaseTest.readerCommitsBesideDeletionsOfAnEmptyPrefix`, with a range, one absent key and 100 keys.
