# Where a commit's time goes, and what shortened it

## Problem

Release 0.1.0 missed T1 on separate machines, and [the first analysis](write-path-latency.md) could not tell changes apart: the same code
differed by a factor of two between runs.

## Method

A scratch build switched its settings every 5 s by the wall clock, in all processes at once, and the benchmark grouped latencies by setting.
The first second of each slot was dropped. Each setting therefore ran at least three times, in turn, on the same warm JVMs and hosts.
Identical settings still gave a p99 of 30 and 32 ms on separate machines, and 24 to 94 ms on one. The leader also timed each stage.

The set-up was five 8-vCPU nodes and 60 mirrors on twelve 8-vCPU VMs, with TLS, 1 million records and 6,000 transactions a second.
A round trip took 2.5 to 3.5 ms, idle or not. There 0.1.0 had a p50 of 24, 15 and 17 ms and a p99 of 1,790, 90 and 158 ms in three phases.

## Roofline

| For each commit | 0.1.0 | Now |
|---|---|---|
| One-way trips | 5 | 4 |
| Syncs in sequence | 1 | 1 |
| Wake-ups of a sleeping thread on its path, counted in the code | 11 | 6 |
| Mean wait for its batch to be proposed | About half a replication | An eighth |

| Stage, mean ms | First line of the next table | Best line | Bound |
|---|---|---|---|
| Mirror to leader and follower to mirror, with both ends' threads (the remainder) | 4.1 | 2.5 | One round trip, 2.9 |
| Leader: queue, validation, wait for the batch | 2.6 | 0.9 | 0.05 |
| Replication | 4.2 | 3.8 | A round trip and a sync, 3.4 |
| Median of transactions without a conflict | 10.9 | 7.2 | 6.3 |

The remainder falls below a round trip because it mixes means with a median. The p99 is three to four times that median. About 1.5% of
transactions conflict for each millisecond of latency, and a conflict on a hot key waits for one or two predecessors.

## Changes

| Setting | Median without a conflict (ms) | p99 of each slot (ms) |
|---|---|---|
| Epoll, and one apply for each socket read; these two were not separated | 10.9 | 42, 39, 56 |
| With [peer acknowledgements](peer-acknowledgements.md) | 9.6 | 40, 33, 35 |
| With a polling core loop | 9.7 | 39, 37, 34 |
| With up to eight batches in flight, 0.7 ms apart | 9.7 | 28, 37, 49 |
| With all three | 7.2 | 21, 23, 25 |

**Spacing.** We had blamed the number of batches in flight, and eight had been worse than two. The fault was that they bunch: two batches
leave together, and the next commit waits for a whole replication. The interval is now a quarter of the measured latency, and at least 0.9 ms.
A sixth was no better (p99 32 against 30-32 ms). On one machine the least interval also holds when nothing is in flight: that halved the batches, from
1,940 to 980 a second, and p99 fell from 34 to 19 ms in two slots each. A sequential writer is exempt.

**Polling.** It costs a core on each node under load, so it needs eight processors and stops when events are over 0.75 ms apart. On one machine it
cut replication from 2.5 to 0.65 ms and the median from 6.8 to 4.1 ms.

## What did not help

| Attempt | Result |
|---|---|
| Polling client loops too | p99 42 against 37 ms, then 26 against 30-32, for four more cores |
| Polling without yielding | 30 against 30-32 ms |
| A scheduler slice of 100 µs for all loops | On one machine a wake-up waited 110 instead of 250 µs, but p99 was 34 against 26 ms. On several, 32 against 30-32 |
| Coalescing for 0.25 or 2.5 ms a subscriber instead of 1, at 20 million records | 47 and 43 against 45 ms, in ten slots each |
| Encoding an append request once | Kept, since it was 12% of the leader's allocation, but not timed alone |

## Rejected on paper

- **Retrying on uncommitted state.** A hot key would take a transaction each round trip instead of every two, which is the only large gain left.
  But the body would see a revision that may never exist, against P4 and P5.
- **Sending the missing batches with the leader's reply.** Each mirror commits every 10 ms, so the leader would send nearly the whole stream to all of them.

## One machine

The kernel of that VM packs threads onto few vCPUs (`sched_vcpu_pack`): about 100 threads were runnable while a fifth of the vCPUs were idle, and each wake-up
waited 250 to 600 µs. Pinning nodes and mirrors to separate vCPUs gave a p99 of 14, 11 and 18 ms against 27, 112 and 38. Finer pinning was hit by
stalls of a second, whose cause was not found. The benchmark does not pin, because the set-up is defined without it.

## The fleet of 0.2.0 on one machine

This repeats [the measurement of 0.1.0](fleet-reads.md#the-fleet-of-010-on-one-machine) at commit 926eec4. The median p99 is 21 ms against a target of 5, and propagation takes 39 ms against 20.
No run had a wrong answer, a refused read or a reload; [etcd-comparison.md](etcd-comparison.md#020-14-times) has the state of the host in each.

Times are in milliseconds, except point reads in microseconds. "First" covers the transactions
that committed on their first attempt. Cores are sums over the 60 mirrors and over the five nodes.

```sh
bin/revmirror bench fleet --mirrors 60 --seconds 40
```

| Rate | Run | Committed/s | Failed | p50 | p99 | Worst 10 s | First p50 | First p99 | Propagation p99 | Attempts | Reads/s | Point read p99 | Mirror cores | Store cores | Round trip |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 6,000 | 1 | 6,007 | 0 | 3.5 | 21.2 | 27.0 | 3.4 | 17.2 | 38.7 | 1.07 | 9,000,075 | 1.7 | 20.6 | 6.7 | 0.23 |
| | 2 | 6,009 | 0 | 3.5 | 25.0 | 42.0 | 3.4 | 19.0 | 41.5 | 1.08 | 8,999,910 | 1.6 | 20.4 | 6.7 | 0.22 |
| | 3 | 6,007 | 0 | 2.9 | 13.7 | 17.0 | 2.8 | 11.9 | 30.9 | 1.06 | 8,999,700 | 1.7 | 19.6 | 7.1 | 0.22 |

The floor of a commit was 0.7-0.8 ms. The largest mirror had 459 MB resident and the largest node 2,483 MB.

By the medians, p50 fell from 8.0 to 3.5 ms since the first measurement and p99 from 32 to 21 ms. Two
figures got worse: propagation p99 rose from 30 to 39 ms, and the store's CPU from 3.3 to 6.7 cores. These
runs were not profiled. The two versions had the same 120 s warm-up, but did not run alternately, and
the earlier phases lasted 20 s.

The tail is no single pause. The best of the 120 measured seconds had a p99 of 8 ms, and the worst 74 ms.
