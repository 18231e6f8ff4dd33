# A fleet's first bulk job

## Problem

In 0.5.0 a fleet's first job ran at 30,000 rows a second and raised the transactions' p99 from 8 ms to 114, 80 and 56. T10 asks for 100,000 rows a second at 1.5 times the p99.

## What the first job made the JVMs compile

Flight recordings (`jdk.Compilation`, `jdk.Deoptimization`) of one node and two mirrors on four cores, with
`bench bulk --mirrors 2 --records 500000 --rate 4000 --read-rate 3000 --warm-up-seconds 50 --seconds 10 --cases load,none`. The host withheld up to a quarter of the time, so the times only rank the methods.

| Process | First event | Discarded | Its next compilation, ms |
|---|---|---|---|
| Mirror | An index key of at most 8 bytes | XXH3, which has a branch for each class of lengths and serves every digest and batch | 837, 1,078, 1,154 |
| Mirror | Trees of different heights in one group; a branch that splits | `descendLevel`, `isOverfull` | 100 |
| Mirror | Two edits of one leaf; splits | Not compiled before: `repeatLeafSearch`, `copyPosition` | 700 |
| Mirror, rows of 2 KB | A value with a stored digest term | `createVersion` | 94 |
| Leader | A transaction beside an unpublished expensive commit | `findConflict`, `addCommit`, `submitCommit` | 1,020 |
| Leader | A mirror's progress report; a batch of 32 KiB | `handleRequest`, `deliverBatches` | 130 |

We had expected large batches to be the cause. The largest item was the length of a key, so any new table can trigger it.
Until a method is compiled again it runs in the interpreter or with profiling, for transactions too.

`SyntheticJob` has 5,000 rows with keys and values of every such length. The library's warm-up streams it once, and a node applies it once. In the next
recording of a mirror, no method of the trees or the digests was discarded. The nodes' warm-up and their training now run bulk commits beside transactions; the training had run them only in between.

## On 32 cores

`journal/drivers/time-bulk-jobs --mirrors 30 --read-rate 15000 --records 500000 --warm-up-seconds 30 --seconds 12 --cases none,load`, with those warm-ups, and with mirrors that
[compress values](value-compression.md). [A patch](patches/bulk-fixed-rates.patch) sets the variants. One run each; the host withheld at most 3 s. An earlier series, whose host withheld 130 to 760 s, compared nothing.

| Variant | Rows a second | p99 without, with the job, ms | p99 of each second of the job |
|---|---|---|---|
| Default | 22,000 | 15, 45 | **178**, 11, 15, 18, 24, 15, 33, 15, 15, 25, 14, 19 |
| The pacer starts at its floor | 24,000 | 7.6, 42 | **103**, 7.5, 8.3, 9.6, 11, 12, **117**, 8.5, 10, 10, 11, 12 |
| That with rows of 2 KB | 7,000 | 7.6, 45 | **25**, 9.3, **113**, 9.1, 18, 9.1, 10, **131**, 9.3, 12, 18, 17 |
| That with 150 B, commits of 20 KiB, and 2 ms of added median tolerated instead of 1 | 29,000 | 7.5, 113 | 63, 8.2, 8.6, 24, 57, 245, 11, 94, 16, 106, 163, 42 |
| The pacer starts at its floor; `--seconds 18 --cases load,load`, so the job starts 15 s sooner | 25,000 | none, 97 | 115, 28, 11, 153, 251, 8, 13, 192, 38, 64, 23, 49, 156, 13, 25, 20, 38, 98 |

The bold seconds are those in which the new table passes 0.75, 16 and 80 MB. There every mirror trains a symbol table, all at the same revision, and the slowest transactions wait inside their mirrors.
A serving mirror now delays each training by up to 3 s. **That was not run on 32 cores.** With one node and five mirrors on four cores, 1,000 transactions a second and rows of 2 KB, alternated:

| Build | Rows a second | p99 with the job, ms | Without |
|---|---|---|---|
| Before the delay, half an hour of other commits earlier | 2,600; 4,300 | 250; 76 | 3.8; 4.9 |
| With it | 4,800; 4,900 | 39; 34 | 7.1; 3.7 |

## The bound

Without a job the fleet leaves 13 of the 32 cores idle. A row of 150 B with one index entry cost each mirror's loop 5.0 µs and each node's engine 5 µs, so 175 µs in all.
100,000 rows a second would take 17.5 cores, and the idle ones allow 74,000 with no slack at all. At the engine's [roofline](batch-editor.md#roofline) of 1.3 µs they would take 4.6.
Rows of 2 KB cost a mirror 20 µs, coding included, so the same cores allow about 20,000 a second; 100,000 would also be 7 GB/s of streams and 1 GB/s of synced logs.

A second job at fixed rates, for 2 s each, shows where the latency goes:

| Rows a second | Commit size, KiB | p50, ms | p99 of the two seconds, ms |
|---|---|---|---|
| 5,000 | 32 | 2.4 | 7.8, 8.0 |
| 24,000 | 32 | 3.4 | 12, 18 |
| 34,000 | 12 | 4.0, 5.5 | 25, 87 |
| 49,000 | 32 | 24, 133 | 1,870, 6,778: the hot keys fall behind |

**T10 is missed, and the pacer is not what stands in the way.** It settles near the rate at which the p99 has risen by half. All replicas apply a commit at the same moment, so one of 156 rows asks 13 idle cores for 27 ms of work.
Only a cheaper apply or more cores raise the rate.

| Also tried | Result |
|---|---|
| Commits of 12 KiB instead of 32, in turns of 2 s, on four cores with two mirrors | The same p50 at 17,000, 35,000, 51,000 and 70,000 rows a second |
| A start at the pacer's floor | The first second's p50 was 2.8 to 3.4 ms instead of 4.3, in four runs against one. Not adopted: it slows every sporadic large commit, and its effect on the p99 was hidden by the trainings. |

## An import

`journal/drivers/time-import 13000 3 20000000`: random keys, one index, three nodes on 32 cores, one run each.

| | Seconds | Busiest thread of the command, µs a row | Leader's evaluation | A node's engine |
|---|---|---|---|---|
| Before; the host withheld 26 s | 124 | 4.0 | 3.0 | 5.7 |
| A second thread checks and writes the rows; fewer checkpoints | 97 | 2.0 | 2.5 | 4.5 |

The aim of 60 s allows 3 µs. The engine's thread was over 90% busy in both runs, so the gain came from the nodes and the quieter host, not from the command. Alone, the engine takes 3.6 µs for such a row, and its roofline is 2.0.
Reaching 60 s needs the row tree and the index trees edited on separate threads, which share one allocator today. Sorting the file in the command was rejected on paper: no line to resume from would exist.

The command's own thread keeps the parsing. With the roles reversed, a signal could reach it while it waits for the store, and the parser would take the end of a killed pipe for the end of the file.

On the leader, the client loop prepared most of each bulk commit before it found it expensive, and each row built a reader for every unpublished bulk commit. Both are gone; they were
0.4 of that loop's 2.4 µs a row on contended cores, and a sixth of the evaluation's 1.9 KB of garbage. Neither was timed alone.
