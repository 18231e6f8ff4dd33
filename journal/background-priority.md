# Processor priority of checkpoints and loads

## Problem

Transactions during a checkpoint are over-represented in the slowest 1%. All nodes write at once, and a chunk takes about 5 ms of
CPU time. A commit thread that wakes on that core waits for the rest of the scheduler's slice.

## Options

`ThreadPriorityTable` is a model: four threads wake about once a millisecond for a short task and allocate, beside one background
thread that works in steps of about 5 ms. It ran under `taskset` on two cores of a **busy shared machine** (Linux 7.3, G1, `-Xmn64m`),
so p99 was mostly noise, and only large differences count. The tasks' p90 in ms, three alternating rounds of a first draft of that driver, which set the policies by system calls:

| Background thread | Cores mostly free | Beside two spinning processes | Its steps there |
|---|---|---|---|
| None | 0.36, 0.53, 0.60 | 2.9, 7.0, 33 | |
| Normal | 1.1, 2.9, 3.3 | 5.0, 8.5, 40 | 94, 90, 70 |
| `SCHED_BATCH` (an earlier run) | 0.87, 1.7, 1.7 | | |
| Nice 19 (an earlier run) | 0.86, 1.0, 1.2 | | |
| `SCHED_IDLE` | 0.41, 0.46, 0.52 | 19, 737; the third round outlasted the processes | 1, 1 |
| **Yields about every 0.1 ms** | 0.50, 0.58, 0.60 | 3.6, 4.0, 5.0 | 10, 9, 9 |

I expected nice 19 to be enough, and it was not. `SCHED_IDLE` hides the thread, but on a saturated machine the other threads stalled
for 0.8 s, presumably in a collection that waited for it. A thread that yields is in native code, which no safepoint waits for.

Yielding gets a tenth of the normal share on a saturated machine. So it stops 8 ms into each half of the work on a chunk, and 5 ms into
loading one. A checkpoint that is overdue does not yield.

Compression is now streamed in blocks of 128 KiB, about 0.3 ms each. The ratio stayed at 4.59, but the bytes need not equal those of 0.2.0.

## Not shown

The effect on a real cluster's p99 has not been measured. An [earlier attempt](checkpoints.md) at yielding showed no gain at a load
average of 55 to 135. The checkpoint's syncs still share the log's disk, and nodes still write at the same time: with staggering, a
download would have one source, and a mirror would still meet the checkpoints of the leader and of its follower.

## Several loads on one machine

On separate machines, each 8-core VM ran one serving mirror and four cold ones of 20 million rows. Yielding did not protect the serving one: it ends 5 ms into a chunk,
and with 20 runnable threads the first preemption lasts longer. The serving loop needs 0.18 to 0.27 core. On VMs that also lost 3 to 4 cores to steal, it fell 9 s behind,
and the retry locks that it held delayed the whole fleet: 14,433 transactions failed, and 1,510 reads were refused.

Those threads gained nothing, because the machine was saturated. A download now loads one more chunk at a time than the cores that its whole process got in the last 200 ms.
Judging by the load threads' own CPU time was rejected: an application with 50 busy threads would then slow the load of its own mirror sevenfold.

[`time-cold-mirrors`](drivers/time-cold-mirrors) with 6 million rows, on 4 cores that also ran the node and other work; three alternated runs:

| Cold mirrors | Seconds before | After | A busy thread's share of a core before | After |
|---|---|---|---|---|
| 2 | 11.4, 9.0, 9.3 | 11.8, 9.2, 9.9 | 58%, 53%, 51% | 63%, 76%, 75% |
| 1 | 5.2, 5.1, 5.1 | 5.4, 5.9, 4.7 | 86%, 85%, 89% | 93%, 93%, 88% |

The compiler's threads still compete: a cold mirror of that run took about 27 CPU s to load, 15 to compile, 7 to replay and 3.5 to fault in its memory.
