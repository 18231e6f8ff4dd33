# The leader's own jobs filled a disk, or stopped without a trace.

Models testing quotas and schemas found the first three rows, and a search for the same mistake the others.

| Job | Showed as | Cause | Now |
|---|---|---|---|
| Schema check | Nodes with 200 KiB free exited. | Commits without rows were not counted, and the leader's own could use the last space. | They pass the same guards. A refused round is repeated after 1 s. |
| Lease expiry | A lease of 5,000 keys never ended with 1.5 MiB free. | It shrank a step only for `COMMIT_TOO_LARGE`. | It also shrinks for the log's space, and backs off. |
| Schema check | `schema set` never ended in a catalog near 8 MiB. | The violations did not fit. | The limit does not refuse the leader's entries. Beyond a reserve of 256 KiB, only the first violation is kept. |
| Index repair | | It opted out of all quotas. | It may still grow the index, but obeys the disk guards and shrinks to one row. |
| Renumbering | | It proposes before the pipeline exists. | It fits its batches into the reported space, and otherwise waits. |
| A rejected lease or schema step | | It logged an empty batch, as a client's rejection must. | It logs nothing. |

`Committer` now checks the quotas for every operation, so there is nothing to opt out of. `status` shows each job that cannot proceed.

Only a checkpoint's mark may use the last 256 KiB, because the checkpoint frees the log.

Cost: with a full disk, the etcd API refuses `Compact` too, and a cluster whose recovery must renumber rows accepts no request until space is freed.

Tests: `BackgroundJobTest`, `RenumberingSpaceTest`, `PrefixCatalogTest.schemaCheckEndsAlthoughItsViolationsExceedTheSizeLimit`.
