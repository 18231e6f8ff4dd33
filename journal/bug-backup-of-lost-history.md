# After a `vouch` that lost commits, `revert` undid a revocation and a continuous backup continued the lost history.

A model testing the operator's tools let a revocation reuse the revision of a lost job. `revert` overwrote it, and `export --time` returned
the job's value. Each place took an equal revision as proof of the same history:

| Place | Fix |
|---|---|
| The stream compared hashes only at the next batch, which an idle store never sends | It also compares the hash of each probe reply. |
| After a compaction, `revert` compared only `mod_revision` | It compares the value too, and skips every row as `UNVERIFIABLE` if a vouch may have intervened. |
| After a compaction, the backup recorded a gap and went on | It stops with `HISTORY_MISMATCH` if a vouch may have intervened. |
| A periodic snapshot was added at any saved revision | Its hash must match the saved batches. |

No hash can be compared across a gap. So the catalog records the last term in which the cluster had its history, and a vouch shows in the term.
The field comes last, where 0.4.0 ignores it.

Cost: a gap directly after a vouch that lost nothing also needs a new directory. So does a gap at the first run on a catalog without a term, if
the cluster has ever had a vouch.

Tests: `LostHistoryTest` and `ArchiveFilesTest.snapshotOfAnotherHistoryIsRefused`.
