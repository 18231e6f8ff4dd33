# Packets, batch intervals and polling

## Problem

[Tracing](tracing.md) showed that a node's round trip rises under load. At 6,000 transactions a second the leader sent and received 30,000 packets
a second. Each batch woke all four client loops of every follower, and polling took a core on each node even where processors were short.

## Method

A scratch build switched its settings every 3 s by the wall clock, in all processes at once, and the benchmark grouped the seconds that lay wholly
within one setting. The set-up was that of [tracing](tracing.md), on the 21 of 33 VMs that had shown the least CPU steal. A first attempt on the
unselected VMs could tell no setting from another. The echo had a median of 2.4 to 2.5 ms and a p99 of 7 to 9.

| Setting | p50, two phases (ms) | p99 (ms) |
|---|---|---|
| Coalescing for 6 ms, batches 0.9 ms apart, polling | 7.44, 7.04 | 29.9, 24.0 |
| Coalescing for 3 ms | 7.73, 7.23 | 29.3, 26.1 |
| Coalescing for 12 ms | 7.84, 7.63 | 28.1, 28.5 |
| Batches 0.5 ms apart, up to 32 in flight | 7.45, 7.25 | 26.4, 27.3 |
| Batches 1.8 ms apart | 7.32, 7.62 | 24.4, 30.4 |
| No polling | 7.86, 7.70 | 27.8, 26.3 |
| Piggybacking | 7.24, 7.14 | 24.6, 25.1 |
| Piggybacking, one follower's notice fewer, no polling | 8.39, 7.73 | 28.0, 27.1 |

Each cell has only 4 s of load. The batch interval and coalescing, our two main suspects, made no difference that shows: a shorter interval saves
as much waiting as its packets and syncs cost.

## Piggybacking: kept

The mirrors' 600 probes a second each start a round between the nodes, and the leader announces each of its own syncs to four followers. While batches
follow each other closely, these messages now wait for the next batch's packet. Alone, in four phases with 16 s of each:

| | p50 (ms) | p99 (ms) |
|---|---|---|
| Without | 7.63, 7.35, 7.53, 7.52 | 27.6, 24.8, 24.7, 25.8 |
| With | 7.27, 7.00, 7.37, 7.25 | 25.0, 21.7, 24.2, 23.6 |

It delays a fresh read under load by about half a batch interval on each of four links. That cost was not measured. After a batch of one or two
commits nothing is held, because a sequential client's next commit may wait for the read.

## Coalescing for each subscriber: kept

The interval used to belong to a loop, so a mirror that had just received its own commit got another delivery at the loop's next tick. It now starts at each
subscriber's last delivery, and a batch wakes a loop only if one of its subscribers waits for it. It was not timed against the old rule. At 6 ms, propagation had a p99
of 17.5 to 19.6 ms, so the interval for 15 subscribers is 5 ms.

## Polling: kept, also on a busy machine

On these VMs it gains only about 0.5 ms at the median. So we made nodes stop polling while their machine was over 65% busy, expecting that to help a
machine that is short of processors. **We did not measure it there, and it was wrong.** It cut the five nodes from 6.7 to 3.5 cores, which is T5's figure,
but [on one machine](synchronized-stalls.md#the-runs-that-showed-the-regression) the p99 became five times that of 0.2.0.

The scratch build, with five nodes and 60 mirrors on one shared 32-vCPU VM, in three phases with 4 s for each cell:

| Setting | p50 (ms) | p99 (ms) |
|---|---|---|
| No polling | 13.4, 10.9, 8.8 | 84, 144, 38 |
| No polling, no hedging | 10.6, 8.4, 8.6 | 51, 31, 39 |
| No polling, no piggybacking | 12.7, 8.6, 11.2 | 113, 41, 55 |
| Only the leader polls | 10.7, 8.1, 11.6 | 86, 49, 75 |
| **All nodes poll** | 5.1, 4.2, 4.0 | 28, 20, 16 |
| All poll, no hedging, no piggybacking | 5.0, 4.6, 4.6 | 26, 22, 19 |

The phase before these, 50 s after a cold start, collapsed: over 1% of its transactions failed, and the leader changed four times.

A wake-up is slowest where no processor is idle, and a polling thread yields to any other. The rule was removed, and T5's 3.5 cores are given up for latency.

One run after the removal, at 507a9bd5, shared that VM with other tests, whose load was not recorded. After 60 s of warm-up it was saturated for another 30 s,
refused 32,562 transactions and changed its leader once. Once it had recovered, most seconds had a p99 of 13 to 130 ms, with two bursts of up to 1 s.
