# A killed import wrote grants after their prefix deletion and its barrier had succeeded.

**Found** by a model checking the revocation. Through a proxy that held the import's last commits until after `delete --prefix` and
`wait-propagation`, 2,041 rows returned; with the commits released before the deletion, none did.

**Cause.** A bulk commit conflicts with later writes of its keys. The deletion wrote only the keys that had a row, and recorded its range as a write of the empty key.

**Fix.** The leader treats a deleted range as a write of each key in it (`DeletedRanges`). The range was already in the log, so no format changes, and older
clients benefit once the leader is upgraded. Making bulk commits read the empty key was rejected: a long deletion of any prefix would starve every import.

**Cost.** One more key lookup for each commit that has reads. If a range was deleted since the read revision, the reads are sorted and compared with each such
range, on a worker if that is expensive. A transaction that read an absent key in the range now runs again.

**Test.** `ConflictDetectionTest.rangeDeletionConflictsOnlyWithTheReadsInItsRange`.
