# A read between two batches of a renumbering returned revisions in the wrong order

A model found it by reading the [renumbering](bug-renumbering-merges-revisions.md), and reproduced it in the simulation with disks that hold only the first batch.

**How it showed.** A tail above 512 KiB takes several batches. Between them, the holder of a lock had its new create revision and the waiter its old, lower one.
A mirror, a `StoreClient` and an etcd range without a sort order all returned both, so a caller that compared them chose the wrong holder. The values were right.

**Fix.** Once a renumbering has begun, no read returns the revisions of a row that it has yet to reach (`SkippedRange.isPartlyRenumbered`). The Java calls that return a `Row` fail with `NOT_READY`,
and an etcd range with `no leader`. A range at a past revision gets the compaction error, because its repetition could never pass; a sorted one had `no leader` for good.

The options were compared by case analysis.

| Option | Against it |
|---|---|
| Nodes answer no read until the renumbering ends | A node knows that only after a scan of all rows, which follows each start. `readStale` needs no answer. On a full disk, nothing could be read. |
| Mirrors publish nothing until it ends | The revision does not show the end: trailing commits without rows are not repeated, and 0.6.0 made fewer commits. |
| Return the revisions that the row will get | They exceed the view's revision, which breaks P4. |
| One batch | A tail can hold all commits since a checkpoint. |

**Cost.** Each returned `Row` takes two loops over the skipped ranges, of which most stores have none. Reads of values and keys take nothing.

**Limits.** A client of 0.6.0 has no such check. `history` and `BackupArchive` show such a revision as it was stored.

**Tests.** `RecoveredTailTest.readInsideARenumberingReturnsNoRevisionsOfTheTail`, `RevisionOrderTest.unsortedRangeIsRefusedInsideTheRenumbering`.
