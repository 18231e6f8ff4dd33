# Three clients held one lock after a `recover` that lost nothing

**Found by** a model that tested real processes. A holder and two waiters had put their keys within the last second before a power loss.
After `recover`, each waiter's repeated `Lock` succeeded, and each passed its fencing comparison.

**Cause.** The renumbering put the rows of the tail in key order, 512 KiB in a commit, and gave each the create revision of that commit.
A lock belongs to the key with the lowest create revision, and all three had the same one.

**Fix.** The nth commit of the tail becomes the nth commit after the skipped range, for create and mod revisions alike (`SkippedRange.renumberRevision`).
The leader makes those commits in order, and an empty one where no row is left. The mapping depends only on the ranges, so a new leader continues it,
and a second recovery or a restore that interrupts it composes with it.

The same mistake was possible in three other places:

| Where | Today |
|---|---|
| A waiter of etcd's Go client asks for the keys below its *old* create revision, and would find no holder | A range with an upper bound in the tail or the skipped range gets the compaction error |
| Between two batches, the renumbered rows sort after those that are still to come | A range that sorts or filters by revision fails with `no leader` while it meets a row of the tail |
| A restore of a revision inside the renumbering kept that state for good | The restored range is marked, and its first leader completes the renumbering |

**Options.** They were compared by case analysis.

| Option | Against it |
|---|---|
| One commit for each row, by create revision | Mod revisions lose their order, and rows of one commit their equality |
| One put at the row's create revision and one at its mod revision | The first put overwrites the mod revision, which a new leader needs |
| Dense numbers without empty commits | A new leader cannot tell which number a row's create revision had got |
| Create revisions from the skipped range | `readAtLeast` refuses those as lost |

**Cost.** A renumbering has as many commits as its tail. The rows are sorted in 32 MiB of heap, about 200,000 commits of one short key; a longer tail takes one scan of the rows for each such part.
With a tail of a million imported rows in 6,370 commits, which needs two scans, `recover` took 5.3, 6.9 and 6.9 s, and 5.5, 4.6 and 5.1 s on 0.6.0.
Those runs alternated, with two nodes and the command on 4 cores of a machine with a load average of 33 to 45.

**Limits.** The rows of a commit that no longer fits 8 MiB get two consecutive mod revisions. 0.5.0 accepted commits after a `vouch` before it renumbered, so the rows of such a tail keep their order but follow those commits.
Reads between two batches of a renumbering have [their own rule](bug-read-inside-renumbering.md).

**Tests.** `RecoveredTailTest.renumberingKeepsTheOrderOfRevisionsAcrossACrash`, `EtcdAmbiguousRevisionTest.queueKeepsItsOrderAndRefusesAnOldBound`, `RevisionOrderTest`, `RestoredRangesTest`,
and `TailRowsTest`, which interrupts the renumbering by new leaders and recoveries at random. The checker of recorded histories now requires the exact create revision.
