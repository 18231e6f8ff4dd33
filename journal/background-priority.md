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
