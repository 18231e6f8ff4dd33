# What delays transactions during a bulk job

## Problem

T10 asks for 100,000 rows a second at 1.5 times the transactions' p99, and for no second of an index build, an import or an expiry wave above twice that p99.
0.6.0 reached 35,000 rows a second, and single seconds of those jobs had ten times the p99. The suspects were the pacer's rule, the size of a step, compilation, page faults and checkpoints.

## Method

All runs had three nodes and 7 to 10 mirrors on 12 CPUs of a shared 32-vCPU machine, with 6,000 transactions a second and 15,000 reads a second in each mirror.
The host withheld at most 1 s, but other work shared the disk and the caches: syncs sometimes stalled for 30 to 100 ms, with or without a job.

[A patch](patches/job-variants.patch) on 43dd4be0 fixes the pacer's rate and the size of each kind of step, switches them every second or two in all processes, and logs each attempt above 5 ms.
[`time-job-stalls`](drivers/time-job-stalls) runs `bench bulk` with `perf` and the JVMs' logs. It prints each stall with the threads that ran and the pauses that ended during it.

## Where the time went

The median follows the rate, and the pacer holds it 1 ms above its baseline. The p99 comes from stalls of 10 to 300 ms, which the median does not show.

| Job | Stall | Cause |
|---|---|---|
| Import | 8 to 18 ms every 0.7 s on the leader, 20 to 27 ms on a follower. Without a job, 8 to 10 ms every 1.6 s. | Young collections that promote segments of the conflict window into untouched huge pages, at about 7 ms each. Once the window is full, they take 2 ms. |
| Import | 20 to 30 ms, several times a second | The prefault threads of all mirrors take 2 to 3 cores together, because all reach each huge page at the same revision. |
| Index build | 320 ms at its start, and 1 s of compilation on 2.3 cores | The first step discards about 25 compiled methods of the leader's commit path, and the first drop 15 more. The AOT cache had seen neither. |
| Index build | 160 to 230 ms, at a fixed step | All mirrors compile the streams of `IndexWriter.replaceCatalog` for 80 ms, and the regular expression for an index's name for about 55 ms. |
| Expiry | 170 to 300 ms in a second's p99 | The first packed page of row ids discards 15 methods in all mirrors, those of index lookups included. The warm-up's 5,000 rows were too few to pack one. |

## Changes

| Change | Measured by | Before | After |
|---|---|---|---|
| The conflict window's segments fill whole G1 regions, and another thread allocates them | `RingPauseTable`, alternated on 8 loaded CPUs: ms in 15 or 16 pauses | 369, 427, 449 | 96, 28, 25 |
| | The same: ms in the appending thread's stalls above 4 ms | 399, 483, 464 | 238, 55, 115 |
| | The leader's pauses during an import, ms; one run each | 3 to 18, median 11 | 2 to 8, median 2.3 |
| Each allocator prefaults at its own random distance of 1 to 3 MiB | An import, switched every 2 s: p99 of each second, ms | 23, 29, 21, 21, 11, 18 | 18, 16, 14, 14, 11, 11 |
| | The same: the pacer's median rate | 0.25 | 0.29 |
| The AOT training builds, sweeps and drops an expiring index beside transactions | Methods that the leader discards in a build's first second | 31 | 7 |
| | p99 of that second, ms | 67, 42 | 15, 26 |
| | The three nodes' optimizing compilers during a wave, CPU s; it includes the next change | 6.2, 5.5 | 1.9, 1.9, 1.8 |
| A build's progress is decoded and recorded without streams or a pattern for the name | Compiling `replaceCatalog` in eight mirrors, CPU ms | 657, 568 | 189, 198, 183 |
| The warm-up's job has 9,000 rows, and deletes them in scattered order | The eight mirrors' compilers during a wave, CPU s, without `replaceCatalog` | 4.4, 3.5 | 2.9, 2.4, 2.5 |

The segments cost an idle node 4 MiB of heap, and the window now drops a 16th to a 64th of its changes at a time. The training takes no longer: 100 s before and after.
`AlwaysPreTouch` would also have removed those faults, but it [once stalled a leader for a second](garbage-collector.md#pretouching-was-a-mistake), and makes each node's whole heap resident.

## All changes together

43dd4be0 with and without them, each with its AOT cache, in the order old, new, new, old, new, old. No answer was wrong and no read was refused. Latencies are in ms.

```sh
time-job-stalls OUTPUT INSTALLATION 21500 --mirrors 8 --read-rate 15000 --records 500000 --seconds 12 --warm-up-seconds 30 \
  --cases none,load,backfill,expiry_wave --bulk-rows 400001
```

| Job | Figure | Before | After |
|---|---|---|---|
| None | p99 | 15, 5.2, 4.8 | 5.3, 84, 5.6 |
| Import | Thousand rows a second | 38, 53, 32 | 40, 46, 57 |
| | p99; its worst second | 29, 21, 46; 47, 44, 114 | 25, 17, 26; 66, 33, 106 |
| Index build | Thousand rows a second | 87, 119, 63 | 124, 123, 124 |
| | p99; its worst second | 24, 14, 92; 42, 24, 174 | 15, 14, 11; 33, 26, 13 |
| Expiry wave, with its build | Thousand rows a second | 51, 62, 46 | 54, 41, 57 |
| | p99; its worst second | 61, 32, 86; 295, 123, 246 | 19, 37, 13; 37, 101, 25 |

The 15 and the 84 ms without a job were stalled syncs. The import's gain is within the spread of these runs, and its worst second did not improve.
An index lookup took 4.6 to 4.9 µs without a job, against 4.8 and 5.0 in the first two old runs. Nothing was run on 32 cores, on separate machines or at 20 million rows.

## What did not help

| Attempt | Result |
|---|---|
| Bulk commits of 8 or 4 KiB instead of 32, at 39,000 rows a second, seven seconds each | The median second's p50 was 2.3 to 2.5 ms and its p99 11 to 24 ms, in no order. A first run with two slots each had suggested a gain. |
| 0.3 ms of unused time in the pacer instead of 2 | In the same range |
| Index builds in steps of 96 rows instead of 384 | p50 1.86 against 1.78 ms, p99 9.0 against 5.9 |
| Expiry in steps of 64 or 32 rows instead of 512, at a fixed rate | p99 5.4 to 6.8 and 3.6 to 8.2 against 6.3 to 8.8 ms, but a median 0.1 to 0.2 ms higher, for which the pacer would lower the rate. A step of under 8 KiB also gets no progress reports from the mirrors. |
| A start at the pacer's floor, and a cut to a third when most clients are 3 ms late; both recover by a quarter in each round | The first second of an import had 7, 14 and 12 ms instead of 18, 11 and 64, with up to two fifths fewer rows. In one run each, that of a build had 26 instead of 15, and the worst second of a wave 58 instead of 104. **It may be a gain, and was not adopted:** the same rate paces sporadic large commits and clients beyond their share, and neither was timed. |

We had expected head-of-line blocking by large steps. At a given rate, smaller ones changed nothing.

## What stands in the way

**T10 is missed in both parts.** The pacer settles at 40,000 to 57,000 rows a second and three to five times the p99, and the worst second of a job has 2.5 to 20 times.
An import at fixed rates, with these changes but before the engine's newer branch format; cells are the median second's p50 and p99 in ms, of eight seconds with 8 mirrors and of three with 3:

| Rows a second | 8 mirrors | 3 mirrors |
|---|---|---|
| 3,000 | 1.5, 4.7 | 1.6, 6.4 |
| 19,000 | 1.8, 8.4 | |
| 39,000 | 2.3, 8.6 | 2.1, 6.9 |
| 58,000 to 66,000 | 3.0, 21 | 3.2, 17 |
| 76,000 to 93,000 | 3.3, 25; one run had 240 to 410 | 3.7, 19 |

- **Neither the writer nor the leader limits the rate.** They kept up with 93,000 rows a second, and the evaluation took about 2.5 µs a row.
- **The pacer's rule sets it, and another rule would only move along this curve.** It tolerates 1 ms more in the median. With a baseline of 1.5 ms that is too much for 1.5 times the p99, which ends below 20,000 rows a second with 8 mirrors and near 40,000 with 3.
- **The cost of a row sets the curve.** Each mirror and node spends about 3 µs on one. With 8 mirrors, the slowest 1% of a paced import mostly wait in `MIRROR_QUEUE` and `NETWORK`, while at most 2 or 3 cores are idle.
  Even with 3 mirrors and 4 idle cores, a loop that is half busy with rows delays each transaction twice, when it sends and when it applies.
- **The remaining stalls are mostly compilations** of 20 to 60 ms that all mirrors or all nodes start together: splits and merges of tree nodes, `LockstepSearch` at the first packed page, and `DelayMatrix.rankVoters`. The mirrors' own collections take up to 36 ms.
