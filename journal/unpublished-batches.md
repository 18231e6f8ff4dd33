# Preparing writes on unpublished batches

## Problem

A client loop prepared a commit's writes on the published view. Under load that is a few batches behind what the mirrors have read. A retry reads the very change that it conflicted with,
so its preparation was almost always outdated, and the core loop read the rows, parsed them and encoded the commit again. That was [10% of the loop](core-loop-profile.md#the-profile) in a fleet with 11% of conflicts.

## Options

| Option | Verdict |
|---|---|
| Publish earlier | [It had failed.](peak-rate.md#what-failed) The engine is still a batch behind. |
| A retry waits on its client loop for the publication | Not built. It lengthens every turn of a hot key. |
| Patch the outdated preparation on the core loop | Not built. It saves about half, and repeats the logic of `CommitDraft`. |
| Let client loops read the accepted commits | Not built. A new term reuses their revisions, so the check on the core loop would need the term too. |
| **Lay the committed batches over the view**, up to the request's read revision | Built. The result is the state of a committed revision, so the check on the core loop is unchanged. |

The first request that needs a batch decodes its rows into a map. The overlay ends before a batch that changes the catalog, has over 2,048 rows or 512 KiB, or does not follow the previous one.

## Result

`time-leader-cost CLASS_PATH 1000 100000`, with 22% of conflicts, in three [simultaneous pairs](core-loop-profile.md#problem):

| | 43dd4be0 | With the overlay |
|---|---|---|
| Core loop, µs | 6.26, 6.91, 6.75 | 5.99, 6.29, 6.02 |
| Its share in evaluations, % | 2.6, 4.4, 3.0 | 0.3, 0.3, 0.3 |
| Client loops, µs | 7.77, 8.08, 8.75 | 7.78, 8.04, 8.30 |
| Committed a second | 105,321, 98,393, 99,145 | 110,264, 105,752, 103,135 |

The times differ by more than the shares, so part of that is noise. In a real fleet with 25% of conflicts, evaluations had less than 1% of the loop, and the overlay 2.8% of the client loops.
Those allocate about 450 bytes more for each transaction.

## Tests

`PreparedWritesTest` compares random preparations before and after the publication, and has a case for each end of the overlay. `ConflictLogModelTest` pauses the publication at random, so its histories now use the overlay.
