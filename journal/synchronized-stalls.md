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

## Keeping untaken branches in nodes: adopted, then reverted

We set the nodes' JVM options, so `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` covers every rare path at once. Two clusters ran side by side
on a busy machine, with `bench bulk --mirrors 2 --records 300000 --rate 3000 --warm-up-seconds 60`. From the 50th second through the first bulk job, five
nodes discarded 35.5 s without the options and 7.6 s with them; the rest is classes that were not yet loaded or initialized.

Three alternated runs on an idle machine with 32 cores, whose host withheld 1 to 13 s. Both commands had `--mirrors 8 --records 300000 --read-rate 1000`:
`bench fleet --warm-up-seconds 25 --seconds 8 --rate 40000,25000,80000` and `bench failover --warm-up-seconds 22 --seconds 12 --rate 25000`.

| | Default | With the options |
|---|---|---|
| Leader killed: resumption, ms | 141, 146, 155 | 119, 115, 119 |
| p99 of the next 2 s, ms | 473, 501, 486 | 424, 359, 383 |
| Cores of the new leader | 3.4, 3.3, 3.1 | 2.7, 2.6, 2.7 |
| p50 / p99 at 25,000, ms | 2.1 / 6.9, 2.1 / 5.7, 2.1 / 5.9 | 2.3 / 6.2, 2.2 / 6.1, 2.0 / 5.3 |
| p50 / p99 at 40,000, ms | 2.3 / 14.6, 2.2 / 10.1, 2.0 / 8.4 | 2.4 / 10.7, 2.2 / 9.7, 2.2 / 14.2 |
| Commits a second with 80,000 offered | 60,000, 68,400, 69,400 | 55,600, 58,900, 59,700 |

**The options cost an eighth of the peak rate.** We first paid that, and guessed that a fleet of 60 mirrors saturates far below the peak.
The guess was wrong for a leader with 8 vCPUs, TLS and 60 connections, which is near its peak at 25,000 a second. There the median was higher than
that of 0.3.0 in [three of three alternated runs](targets.md#verdicts-on-040). With one node forced to lead, `--records 300000 --read-rate 15000`, one run each:

| At 25,000 a second | p50, ms | p99, ms |
|---|---|---|
| 0.3.0 | 15.9 | 1,140 |
| Default compiler options; the leadership moved once | 13.0 | 736 |
| With the options | 48.8 | 3,028 |

Two more runs that rotated the leadership collapsed with and without them, on noisy hosts. The options are reverted, with `-XX:-UseTypeSpeculation`, which had no
measurement of its own. That gives up their gain in [a node's first term](failover.md#the-warm-up-was-being-discarded). Applying them only to the methods that
a role change deoptimizes, with `-XX:CompileCommand`, was not tried.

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

## The runs that showed the regression

These preceded 0.3.0, and their suspects are the guesses of that time.

Release 0.2.0 (176941b) and a2302580 ran alternately, three times each, under the harness of a2302580, on otherwise idle VMs with
32 vCPUs (AMD EPYC): five nodes, 60 mirrors, 1 million records. Every run is listed. None had a wrong answer or a reload.

**a2302580 is not the released code.** Its nodes stop polling on a busy machine (a6d9c517), which 507a9bd5 reverted after these
results. Neither its latency nor its store CPU describes later commits.

| Target | 0.2.0, median (worst) | a2302580 | Verdict |
|---|---|---|---|
| T1: p99 5 ms | 41 (46) | 228 (240) | Missed, and worse |
| T1: p99.9 15 ms | 119 (176) | 674 (718) | Missed, and worse |
| T1: propagation p99 20 ms | 53 (60) | 84 (122) | Missed, and worse |
| T4: point-read p99 2 µs under T1 | 1.65 (1.68) | 2.85 (2.90) | Missed; 0.2.0 meets it |
| T5: five nodes on 3.5 cores | 6.69 (6.72) | 3.53 (3.68) | Narrowly missed |
| T5: 0.05 core to follow the stream (set for full size) | 0.075 (0.077) | 0.073 (0.086) | Missed, unchanged |
| T2: capacity | | | Not determined |

### T1

With the two commits built in `start` and `candidate`, in each directory in turn:

```sh
../candidate/bin/revmirror bench fleet --installation .build/revmirror --mirrors 60 --passive-mirrors 1 \
  --rate 6000 --warm-up-seconds 110 --seconds 30 --json
```

Each run committed 6,016 or 6,017 transactions and served 8.97 to 8.99 million reads a second, without a failed transaction, a
refused read or a leader change. The floor was 0.21 to 0.22 ms, of which the sync was 0.15. Times are in ms unless stated.

| | 0.2.0, runs 1, 2, 3 | a2302580, runs 1, 2, 3 |
|---|---|---|
| p50 | 4.22, 3.47, 3.89 | 7.84, 7.59, 5.98 |
| p99 | 41.1, 24.2, 45.6 | 228, 240, 102 |
| p99.9 | 119, 53.3, 176 | 674, 718, 340 |
| Worst 10 s | 62.5, 28.0, 95.6 | 425, 505, 155 |
| First-attempt p99 | 27.1, 18.9, 26.8 | 45.5, 47.1, 35.1 |
| Attempts per commit | 1.09, 1.08, 1.09 | 1.14, 1.14, 1.12 |
| Propagation p99 | 52.9, 47.9, 59.6 | 122, 84.0, 80.1 |
| Echo p99 | 5.30, 4.16, 4.00 | 4.92, 4.42, 3.82 |
| Start delay p99 | 4.37, 3.55, 3.53 | 3.43, 3.38, 2.90 |
| Bound p99 | 7.29, 6.15, 5.72 | 6.91, 6.41, 5.42 |
| Point-read p99 (µs) | 1.68, 1.63, 1.65 | 2.90, 2.85, 2.82 |
| Store cores | 6.72, 6.69, 6.47 | 3.47, 3.53, 3.68 |
| Cores of 60 mirrors | 20.9, 20.6, 20.8 | 23.0, 23.0, 22.5 |
| Of those, read calls | 12.1, 11.8, 11.9 | 13.0, 13.0, 12.7 |
| Of those, compiler and collector | 0.96, 0.96, 0.96 | 1.68, 1.62, 1.56 |
| Passive mirror's cores | 0.075, 0.075, 0.077 | 0.086, 0.073, 0.062 |
| Largest mirror, resident MB | 1,065, 1,020, 1,038 | 843, 876, 878 |
| Largest node, resident MB | 1,459, 1,414, 1,405 | 1,234, 1,214, 1,238 |
| vCPUs' wait for their host (s) | 8.9, 1.4, 1.0 | 1.1, 1.6, 1.1 |

The bound, which assumes nodes and mirrors that take no time, exceeds the 5 ms target in every run.

Traces of a2302580, about 15,000 in each run:

| Stage | Median | Mean in the slowest 1% |
|---|---|---|
| Whole transaction | 7.47, 7.27, 5.65 | 421, 431, 201 |
| Lease wait | 0, 0, 0 | 359, 370, 143 |
| Network | 1.65, 1.66, 1.28 | 21.0, 21.0, 22.9 |
| Mirror queue | 0.18, 0.18, 0.15 | 15.8, 11.0, 11.7 |
| Catch-up | 0, 0, 0 | 8.27, 9.43, 8.56 |
| Leader preparation | 0.43, 0.41, 0.28 | 6.39, 7.21, 4.66 |
| Leader queue | 0.78, 0.79, 0.67 | 2.94, 3.82, 2.86 |
| Sync | 1.28, 1.27, 1.08 | 2.34, 2.75, 2.87 |
| Collector pauses: mirror | 0, 0, 0 | 4.60, 2.91, 1.50 |
| Collector pauses: leader | 0, 0, 0 | 0.80, 2.11, 0.26 |
| Collector pauses: source node | 0, 0, 0 | 0.11, 0.65, 0 |
| Share during a checkpoint | 0, 0, 0 | 0.23, 0.06, 0.53 |

Two episodes make the p99 of a2302580; most other seconds have a p99 of 13 to 50 ms.

| Highest p99 of one second | 0.2.0 | a2302580 |
|---|---|---|
| Seconds 1 and 2 | 140, 64, 244 | 406, 232, 340 |
| Seconds 20 to 23 | 46, 22, 41 | 893, 825, 380 |

The first follows the start of measurement in both versions, so the harness may cause it. The second recurs at the same time and may be
a checkpoint. Neither cause was confirmed. The slowest transactions mostly wait for leases; collector pauses are about 1% of their time.

One further T1 run used a2302580 without the `hasSpareProcessors` condition in `PollingStrategy`. It says nothing about polling: the vCPUs
waited 922 s for their host during it and the next run. It had 3 leader changes, 3,040 failed transactions, p50 12.4 ms and 4.82 store cores.

### T2: a failed measurement

```sh
../candidate/bin/revmirror bench fleet --installation .build/revmirror --mirrors 60 --read-rate 15000 \
  --warm-up-seconds 45 --seconds 8 --rate 10000,6000,14000,18000,25000 --stop-at-overload --json
```

I shortened the warm-up from the [earlier 60 s](etcd-comparison.md#020-14-times) to save time, which was a mistake. Compilers and collectors still
took 10 to 19 cores in the first phase, and `--stop-at-overload` ended five of the six runs there. The host also starved the first round.

| Version, run | Host wait (s) | Rate | Committed/s | Failed | p50 | p99 | Propagation p99 | Mirrors' JVM cores | Leader changes |
|---|---|---|---|---|---|---|---|---|---|
| 0.2.0, 1 | 351 | 10,000 | 490 | 70,894 | infinite | infinite | 340 | 17.9 | 5 |
| a2302580, 1 | up to 922 | 10,000 | 4,016 | 48,686 | infinite | infinite | 74 | 17.8 | 2 |
| 0.2.0, 2 | 14 | 10,000 | 9,899 | 851 | 37.8 | infinite | 103 | 9.8 | 0 |
| a2302580, 2 | 10 | 10,000 | 3,883 | 49,143 | infinite | infinite | 117 | 18.6 | 2 |
| 0.2.0, 3 | 27 | 10,000 | 9,938 | 0 | 27.1 | 1,856 | 81 | 10.1 | 0 |
| | | 6,000 | 5,985 | 0 | 2.45 | 7.31 | 13.5 | 1.1 | 0 |
| | | 14,000 | 14,014 | 0 | 3.88 | 301 | 53 | 1.8 | 0 |
| | | 18,000 | 17,772 | 0 | 21.3 | 1,474 | 53 | 0.9 | 0 |
| | | 25,000 | 20,283 | 19,640 | 149 | infinite | 236 | 2.9 | 0 |
| a2302580, 3 | 2 | 10,000 | 9,232 | 5,723 | 83.6 | infinite | 77 | 12.7 | 0 |

Only the first run of 0.2.0 refused reads, 4,740 of them. In both rounds that were not starved, a2302580 did worse than 0.2.0 under this
overload of a cold fleet, and once its term rose without a fault. Its leader's collector pauses averaged 136 to 175 ms in the slowest 1%, of which
88 to 100% met a checkpoint. The one complete sweep of 0.2.0 did not reproduce its capacity of 14,000.

etcd was not run.

### With polling restored, at 505ba9b3

The T1 command, three times on another VM of the same kind, without 0.2.0 beside it. No answer was wrong.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| p50, p99 (ms) | 7.5, 505 | 13.8, 2,217 | 8.4, 1,660 |
| First-attempt p99, propagation p99, bound (ms) | 68, 122, 9.1 | 67, 103, 11.2 | 56, 78, 8.7 |
| Failed transactions, leader changes | 0, 0 | 280, 0 | 308, 1 |
| Point-read p99 (µs) | 3.6 | 4.2 | 3.5 |
| Cores: store, passive mirror | 5.8, 0.097 | 5.4, 0.066 | 5.9, 0.071 |
| vCPUs' wait for their host (s) | 70 | 32 | 25 |

This host was far more contended than that of the first table, so the two do not compare. But **the regression is not shown to be fixed**, although
polling [won clearly within one run](packets.md). The best seconds have a p99 of 17 to 30 ms. Every run has bursts in its first 11 seconds, and another that starts in second 21 or 25.

Suspects, none tested: checkpoints, with the leader's collector pauses; hedged fetches, which add load just when everything is late; and the
2 cores more that the mirrors use, half of it in reads, whose p99 rose from 1.65 to 2.85 µs. The diff shows two more. `SubscriberGroup.onBatch` scans each
batch on the core loop once for every client loop, where 0.2.0 scanned it on those loops. `BootClock` now looks up a thread local in every clock read, for no measured gain in time.
