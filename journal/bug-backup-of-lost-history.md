# After a `vouch` that lost commits, `revert` undid a revocation and a continuous backup continued the lost history.

A model testing the operator's tools let a revocation reuse the revision of a lost job. `revert` overwrote it, and `export --time` returned
the job's value. Each place took an equal revision as proof of the same history:

| Place | Fix |
|---|---|
| The stream compared hashes only at the next batch, which an idle store never sends | It also compares the hash of each probe reply. |
| After a compaction, `revert` compared only `mod_revision` | It compares the value too, and skips every row as `UNVERIFIABLE` if a vouch may have intervened. |
| After a compaction, the backup recorded a gap and went on | It stops with `HISTORY_MISMATCH` if a vouch may have intervened. |
| A periodic snapshot was added at any saved revision | Its hash must match the saved batches. |

No hash can be compared across a gap. So 0.5.0 recorded the last term in which the cluster had its history, since a vouch shows in the term. A rollback of all disks does not.
The catalog now records [epochs](one-history.md) instead, and both commands fail with `HISTORY_MISMATCH` if those differ.

## A catalog without epochs

A directory that 0.4.0 or 0.5.0 wrote last has only its hash. After a rollback and a compaction, `revert` deleted a deny row that had the job's revision and value, and the backup
recorded a gap and adopted the cluster's epochs, which then seemed to cover its lost commits too.

| Option | Verdict, by reasoning |
|---|---|
| Compare the old catalog's term | It misses a rollback. |
| Skip every row as `UNVERIFIABLE` | It changes nothing, like a refusal, but exits with 0. |
| Continue after a gap, and refuse only `revert` before it | `history` and `export --revision` would present lost commits as the past of the current store. |
| Refuse where the hash cannot be checked | Chosen: `Catalog.requirePosition`, at the two places that cross a gap. |

The ordinary upgrade is unaffected: the first batch or probe reply confirms the hash, and only then are the epochs recorded. They do not cover revisions before a gap that the old version recorded, so `revert` refuses those too.
Cost: an intact store that has dropped unsaved commits before the first run of 0.6.0 needs a new directory. `history` and `export` need no cluster, and still read across an old gap.

Tests: `LostHistoryTest`, `BackupWithoutEpochsTest` (its four refusals fail without the check) and `ArchiveFilesTest.snapshotOfAnotherHistoryIsRefused`.
