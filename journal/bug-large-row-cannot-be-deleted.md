# A row with over 8 MiB of index entries could not be deleted, and delayed other expiries.

A model testing expiry found it: an array of 24,000 UUIDs under three indexes, grown over several commits, never expired. Each poll expanded its entries again,
so other rows expired seconds late. Attached to a lease, it kept the lease's other keys too.

Cause: the limit on a commit bounds the change of a row's entries, and not their sum. A deletion must remove all of them at once.

## Fix

| Rule | Where |
|---|---|
| No write or index build grows a row's entries beyond 8 MiB in all indexes together. A larger row of an earlier release can still be updated, but cannot cross 24 MiB. | `IndexDeriver`, `BackfillStep` |
| `max-commit-bytes` counts neither the largest deletion of a commit, nor its first deleted key and range. Such a commit has at most 24 MiB, which fits the frames of 0.6.0. | `CommitBudget` |
| Beyond 24 MiB, the deleting commit restarts the builds of the non-unique indexes with the most entries of that row. | `CatalogChange.ofOversizedRow` |
| A row whose deletion is rejected even alone is skipped, and retried separately for at most a tenth of the worker's time. | `RejectedRows`, `LeaseRevocation` |

| Rejected, not tried | Why |
|---|---|
| Removing the entries in several commits | An index would disagree with the rows at some revisions. |
| Shrinking the value in steps | Readers would see values that nobody wrote. |
| A change that tells each reader to derive the entries | Mirrors and backups of 0.6.0 cannot decode it. |
| A limit of 24 MiB for new rows too | Ordinary use could then produce commits that take longer to replicate than the election timeout. |
| Rebuilding unique indexes too | They would admit duplicates meanwhile. |

Wrong guess: that such a row needs no growth. On a cluster that 0.6.0 had loaded, the first version refused to give it an expiry time, which is one more entry.

A model testing the fix found that the rebuild failed on another row with over `max-commit-bytes` of entries, which the index had held.
A rebuild is now marked in its replicated definition (`IndexUpgrade.REBUILDING`, in a field that 0.6.0 keeps), and checks no size.

## Cost

A write adds one number for each index. A build evaluates the other indexes only for a row to which it adds over 32 KiB.
`LeaderCostTable DIRECTORY 600 50000` on four shared cores, alternated, with the release's other changes: the core loop took 6.85 and 7.10 µs a transaction in 0.6.0
(a third run gave no result), and 7.25, 6.36 and 6.92 µs afterward.

What remains: a row of an earlier release with over 24 MiB of entries in unique indexes is deleted only after it was shrunk or one of them was dropped.

Tests: `LargeRowTest`.

## Open

A model testing the fix saw the leadership move in 2 of 5 runs when a row of 0.6.0 with 23.5 MiB of entries expired, with three nodes on four shared cores.
Small puts took up to 1.4 s and none failed; the row was up to 2 s late. The likely cause is the single log entry of that size. It was not tried on idle cores, and no test shows it.
A lower limit would avoid such entries, but rebuild indexes for smaller rows.
