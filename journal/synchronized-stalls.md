# Stalls that hit all replicas at once

## Problem

With 60 mirrors on one machine, 0.3.0 had a p99 of 33 to 434 ms against 15 to 40 for 0.2.0, made by a few seconds of each run. All replicas
apply the same stream, so whatever it triggers happens in all of them together. The optimizing compiler prunes each branch that it has not seen taken.
The first use of one discards the compiled method with everything inlined in it, and 60 compilers then compete with the fleet.

`DeoptimizationTable`, in the tests of `bench`, lists those events. Record `jdk.Deoptimization` and `jdk.Compilation` (threshold 0) with
`--worker-jvm-option=-XX:StartFlightRecording=...`, or `REVMIRROR_SERVER_JAVA_OPTIONS` for the nodes. "Discarded" is the time that
the discarded code had taken to compile. Compilation times include waiting for a processor.

## Periodic work

| Work | Before | Now |
|---|---|---|
| Memory compaction | Began at the same revision. Its first pass discarded about 840 ms of a mirror's apply path (two mirrors). | A replica checks for it every 20 s at a random phase. The check is the same call as a step, so the compiler sees it taken. In 60 mirrors the first passes discarded about 470 ms each, none of it in the publication's own code, spread over 85 s. |
| Checkpoints | The five ended within 0.02 to 0.23 s | Each node starts at its own offset in a window of at most 10 s. They ended 1 to 3 s apart. |
| Prewriting a log segment, deleting old files | At the same entry; in the same second | The same offsets, in a quarter of the last segment's lifetime and in the second. Not timed. |
| Hash table growth | One segment at a time, under a hash seed that differs by process | Unchanged |
| A mirror's cache snapshot | At a random 50 to 100% of the log limit | Unchanged |

A random threshold for compaction was rejected on paper: free memory jumps by a whole region at the same revision. A random delay after the pass is due
would still take a new branch in all replicas at that revision. A node's offset is its id times the golden ratio, because five random offsets often collide.
All nodes still checkpoint the same revision, so that a download can use any of them. The last one now finishes up to 8.5 s later.

The schedule holds its owner's clock, and so made the owner reachable from a snapshot writer's cleaner. Long simulations then leaked 50 MB a seed, until c1f4142.

## The harness

Its load loops tested whether measurement had begun, so each worker deoptimized at that instant. They now record everything and drop the
warm-up afterward. Between phases, four more things were new to the compiler: the callback of the closing fresh read, the body of the hot
transaction, virtual threads, and the first growth of a sample list. In four mirrors they were 8 of the 20 s discarded in `bench hot`.

## Nodes keep untaken branches

We set the nodes' JVM options, so `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` covers every rare path at once. Two clusters ran side by side
on a busy machine, with `bench bulk --mirrors 2 --records 300000 --rate 3000 --warm-up-seconds 60`. From the 50th second through the first bulk job, five
nodes discarded 35.5 s without the options and 7.6 s with them; the rest is classes that were not yet loaded or initialized.

Three alternated runs on an idle machine with 32 cores, whose host withheld 1 to 13 s. Both commands had `--mirrors 8 --records 300000 --read-rate 1000`:
`bench fleet --warm-up-seconds 25 --seconds 8 --rate 40000,25000,80000` and `bench failover --warm-up-seconds 22 --seconds 12 --rate 25000`.

| | Default | With the options (chosen) |
|---|---|---|
| Leader killed: resumption, ms | 141, 146, 155 | 119, 115, 119 |
| p99 of the next 2 s, ms | 473, 501, 486 | 424, 359, 383 |
| Cores of the new leader | 3.4, 3.3, 3.1 | 2.7, 2.6, 2.7 |
| p50 / p99 at 25,000, ms | 2.1 / 6.9, 2.1 / 5.7, 2.1 / 5.9 | 2.3 / 6.2, 2.2 / 6.1, 2.0 / 5.3 |
| p50 / p99 at 40,000, ms | 2.3 / 14.6, 2.2 / 10.1, 2.0 / 8.4 | 2.4 / 10.7, 2.2 / 9.7, 2.2 / 14.2 |
| Commits a second with 80,000 offered | 60,000, 68,400, 69,400 | 55,600, 58,900, 59,700 |

**The options cost an eighth of the peak rate.** We pay that, because failovers, hot entries and bulk jobs happen at every rate, and a fleet of 60 mirrors saturates far
below the peak. `-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4` restores the defaults. The first second after a kill still has a p99 of 400 ms.

## Mirrors are not warmed up

A library cannot set those options. Other first events still deoptimize all mirrors together: the first merge of two tree nodes discarded 1.2 s in each of 60, 104 s into
the load. Commit fb9a9c0, since removed, grew and shrank a private engine at each start. In the bulk run above, the engine's writing code then left the list. But it took 1.1 s of CPU
in each start, the two mirrors discarded 14.3 s against 16.5, and their compilers took 15.6 s against 12.0. The client's other code, Netty and the JDK's queues make most of it.

## Point reads

`BootClock` had gained a thread-local buffer. Three versions ran side by side three times, on a busy machine:
`bench fleet --mirrors 2 --rate 1000 --warm-up-seconds 50 --seconds 30`.

| Point read, µs | p50 | p99 |
|---|---|---|
| 0.2.0 | 0.95, 0.91, 0.96 | 2.7, 2.1, 2.2 |
| 0.3.0 | 1.19, 0.92, 1.08 | 5.9, 2.3, 4.8 |
| 0.3.0 without the buffer (chosen) | 0.91, 0.91, 0.94 | 2.2, 2.3, 2.2 |

That only some runs are slow suggests false sharing between the buffers of two threads after a collection; it was not confirmed.

## A hot entry

`bench hot --mirrors 60 --reads count --entry-rows 1 --cases overload,overload,overload --seconds 15` ran once at bff45ab, with a flight recording, while the
host withheld 76 s. It refused 1,630 hot transactions a second, and no other. The unrelated p99 was 137, 74 and 78 ms in the three phases, and 78 and 127 in the controls;
0.3.0 had 4,849 ms or failed. So cold code still costs the first phase about 60 ms at most. The client's window, the nodes' options and the harness all
changed in between, and were not measured separately.

Two call sites that had seen one class each discarded about 1 s in every mirror: `ClientContext.callOnLoop` at its first other caller, and `StreamedOutcomes` at the first
delete. They were left, because the next such site would take their place.

## Local

`bench fleet --mirrors 60 --rate 6000 --seconds 120`, with `--installation` for 0.2.0. These are all the runs; times are in ms, and the last two columns are p99s.

| Machine | Version | Host withheld, s | p50 | p99 | Median and worst second | Failed | Propagation | Point read, µs |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 463 | 9.2 | 2,081 | | 1,169 | 61 | 1.76 |
| 1 | The staggering and the clock, with a flight recording | 201 | 4.1 | 945 | | 983 | 63 | 1.59 |
| 2 | bff45ab | 2 | 3.7 | 23.8 | 18, 99 | 0 | 50 | 1.50 |
| 3 | 0.2.0 | 257 | 5.9 | 271 | | 0 | 46 | 1.80 |
| 3 | b943f44 | 2 | 4.0 | 30.5 | 22, 121 | 0 | 53 | 1.93 |

**Neither aim is shown to be met.** Both runs of 0.2.0 were starved and compare nothing; on quiet hosts it once had 15 to 17 ms, in runs of 42 s. The bursts of 400 to 1,800 ms are
gone from the quiet runs, but the worst second is 5.5 times the median one. On each new machine the first run lost the most time, so discard that one.

The slowest 1% of the quiet runs spent 17 and 21 ms in the network stage, 8 and 11 in the mirror's queue, and 7 and 13 waiting for leases; the leader's queue and the sync took under 3 ms.
Their mirrors had finished 11 ms of compilation meanwhile, against none at the 99th percentile of all traces. With 28 of 32 cores busy, we read that as mirrors' threads waiting for a core. The nodes take 7.0 cores, against 5.7 in 0.2.0.
