# Writes in the last free space of a disk

## Problem

A failed log append stops a node, and only deletes can make a checkpoint fit again. Models that tested quotas found these faults in turn:

1. Deletes waited only for an overdue checkpoint, which needs a log of about 6% of the node's space. With 1 MiB free, two of three nodes exited.
2. Refusing all bulk deletes from 80% of the space left a job with 9 MiB free at `OVERLOADED` without end, although it needed under 1 MiB.
3. In 0.5.0 a job got about a third of the free space beyond 4 MiB. Small commits could log those 4 MiB whatever was free, so a node still exited. A refused job also blocked small deletes under its prefix.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What may a commit log? | What fits, if it leaves 256 KiB and a reserve: 7 times its size plus an eighth of what its prefix has logged, at most 4 MiB (`FreeSpaceBudget`). | Fixed allowances, which are wrong when less is free. Only the 45 s timeout: a node exited in 1 of 4 runs with 25 MiB free. Retrying a failed append: such a node must acknowledge nothing more. |
| Outdated reports | The leader subtracts what it has accepted, until the reports have fallen by as much. | Halving the reported space, which caused the third. |
| Rejections log a fence | In the last 256 KiB, writes are refused before they are queued. | Pausing the scheduler, which also stops the resolution of unknown outcomes. |
| What is free? | Each node reports its log's space. | Deriving it from the disk use, which counts a whole segment before it is written, and no held file. |
| A failing checkpoint takes all space for a moment | It keeps the chunks for the last 16 MiB in memory, and writes them only if all fit. A segment is prewritten only if as much remains beside it. | Failing at a fixed reserve, which also fails a checkpoint that just fits. |

## Trial

`FREE_KIB=4096 unshare --mount cli/src/test/hosts/quota-trial LAUNCHER PORT last-space` deletes 40,000 rows on three nodes with disks of 100 MiB. Each cell is one run.

| Rows deleted before the refusal | 1 MiB free | 4 MiB free |
|---|---|---|
| 0.5.0 | 3,935 | 6,634 |
| The new rule | 11,728 | 23,591 |

No node exited in these runs, because prewritten segments add to the space. `OverdueCheckpointTest.smallDeletesAndRefusalsDoNotFillTheLastMebibyte` fails on 0.5.0.

## Wrong guesses

- A simulated job that fitted was still refused, and we lowered the reserve from 15 to 7 times the commit. That did not help: segments that were never prewritten counted at their full capacity.
  Changing that count for the quota too made retention depend on the prewriter's timing, so only the report of the log's space excludes it.
- The unit tests passed, but in both runs above a delete of 50 rows under the refused job's prefix still failed. `deletePrefix` halved its commit on each retry, down to one row, and so took the reserve. It now stops at 64 rows.
  With 4 MiB free, a later delete of 5 rows under that prefix then succeeded. One of 50 rows, almost the size of the job's own commits, was still refused.

## Limits

One node whose disk other programs fill still exits while a majority has room, because [one machine must not stop the cluster](quotas.md). Free space is measured once a second.
Sessions, resolutions and the steps of an index upgrade are not limited.
