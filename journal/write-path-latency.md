# Transaction latency on separate machines

This covers release 0.1.0. [latency-breakdown.md](latency-breakdown.md) takes up its open points.

## Problem

The first run at full size (5affb12: five 8-core nodes, sixty 2-core mirrors, TLS, 20 million records,
immediate retries) held 6,000 transactions a second at p50 13.2 ms and p99 53.6 ms, with 1.22 attempts
a commit. At 12,000 it collapsed to 9,558 a second and 6.4 attempts.

The VMs were joined by user-space tunnels. A ping took 2 to 5 ms at the median, and up to 9 ms to a leader
that handled many packets. CPU steal on the nodes ranged from 0 to 23%. The same code gave a p50 of 19 and
46 ms minutes apart, so only large differences below mean anything.

## Roofline

A commit needs 2.5 round trips and a sync: mirror to leader, replication and its acknowledgement, the commit
notice, the stream. At 3.3 ms that is 8.5 ms. Call the actual figure W.

A read-modify-write must see its predecessor, so a key takes at most 1/W of them. The workload holds its
hottest keys at 50 a second at any total rate. Their utilization is 50 W: 0.5 at 10 ms, and 1 at 20 ms.
More than 1% of transactions touch such keys, so **p99 is the queueing delay of a hot key, not the latency of a
commit**. Even at 500 transactions a second there were 1.07 attempts a commit, which puts p99 above 2 W.
We first read the gap as leader CPU; that was wrong below about 10,000 a second.

## Changes

| Change | Evidence | Gain by itself |
|---|---|---|
| Coalesce batches that no caller waits for (5affb12) | A delivery costs a system call and a wake-up in each mirror | 17% more commits when saturated ([baseline.md](baseline.md)). Costs propagation: p50 10.1 ms without, 11.6 ms with, at one batch in flight. |
| Hand replies to client loops in batches (cfe8cb1) | `eventfd` writes were 17% of an overloaded core loop | 8% afterward, in a different run; not timed alone |
| A retry's turn covers every entry that it reads and changes (e6f7b45) | See below | 4,848 a second at p50 360 ms became 6,040 at 20 ms; one run each |
| The leader announces a retry's revision (e6f7b45) | The mirror otherwise asks for it a round trip later | p50 27.9 to 25.0 ms, within noise; 213 to 247 commits a second in the simulator ([hot-entries.md](hot-entries.md)) |
| Two batches in flight instead of three (aa9aca4) | See the settings below | None measurable; chosen for fewer packets |
| Keep queue references in a reservation; skip calls that await a reply (2cca533) | 30% of an overloaded leader's loop; half of an overloaded mirror's | Not timed alone |

### Grants on one entry made it worse

With 1 million records and the first version of grants, 6,000 a second collapsed. A transaction on two hot keys
won the turn of A, conflicted on B, queued for B, and then conflicted on A. A key whose turns follow each other
always has an uncommitted change, so that second conflict is nearly certain. Such transactions never left, and
their wasted turns saturated cooler keys. The single-entry benchmark could not show this.

| Design | Verdict |
|---|---|
| Queue in arrival order on every key | Rejected on paper: a cold key would idle for the whole backlog of a hot one |
| Claim every read | Rejected: a row that all transactions read would serialize all retries |
| Wait in the longest queue only, and reserve all claims on reaching its head | Built |

### Should short queues race instead?

We guessed that racing suits jitter better, since the fastest mirror wins each round. The policies were switched
between 5 s phases of one run at 6,000 a second. The first phase (grants, p50 35 ms) followed a warm-up that had left a backlog.

| Policy | p50 (ms) | p99 (s) | Attempts | At 10,000 offered: committed |
|---|---|---|---|---|
| Grants | 35, 23, 22 | infinite, 0.8, 0.9 | 1.3 | 9,373 |
| Race three times unless eight wait, then queue | 34, 32, 27 | 2.4, 2.4, 1.5 | 1.4-1.5 | 9,153 |
| Always race | 44, 61, 36 | 4.4, 6.1, 3.4 | 5.9-10.3 | 7,421 |

The guess was wrong. The extra attempts are packets, and they raised the leader's ping from 3 to 5-9 ms.

### Settings

One 6 s phase each, in one run, in this order.

| Coalescing per subscriber | Batches in flight | p50 (ms) | p99 (ms) | Propagation p99 (ms) |
|---|---|---|---|---|
| 1 ms | 3 | 25.1 | 1,693 | 34.7 |
| 1 ms | 1 | 26.6 | 1,471 | 26.3 |
| 1 ms | 2 | 25.0 | 1,259 | 34.0 |
| 2 ms | 2 | 21.4 | 503 | 37.4 |
| none | 1 | 20.7 | 402 | 21.9 |

In another run eight in flight gave the worst p50: 56 ms, against 20 to 40 ms with three. Delaying the leader's
replies ([wake-ups.md](wake-ups.md)) gave 22-23 ms against 27 ms with grants, and 27-32 against 24 with racing: no verdict.

### An unexplained difference

At aa9aca4 the full-size run gave p50 46, 31 and 19 ms at 6,000 a second, and never again the first run's p99 of 54 ms.
The leader was on another VM, fifteen more busy VMs had joined, and the comparison above clears the grants. The two
commits were not run alternately at that size, so a regression is not excluded.

## Overload: not solved

With five nodes and four mirrors on one 8-core VM, 25,000 offered transactions a second commit about 2,500, although
the same VM commits 6,000 when offered 6,000. Reads age in queues until nearly every attempt conflicts. It recovers when the load falls.

d1b4f30 refused first attempts from a standing queue of over 20 ms, in the client and in the leader. Twelve VMs ran both versions, half in each order:

| | Committed a second at 25,000 | Runs with refused reads | p99 of the next phase at 6,000 (median) |
|---|---|---|---|
| Without | 815-3,209, median 2,550 | 1 of 12 | 18 ms |
| With shedding | 2,268-4,760, median 3,800 | 10 of 12 | 36 ms |

It was removed by e2f66f0: stale mirrors are worse than slow commits. Why they became stale was not found. A limit on
concurrent transactions was rejected on paper, because waiters on hot keys would fill every slot.

Native epoll was tried on two such VMs with eight mirrors at 15,000 a second. One committed 14,406-14,671 against
10,373-13,941 with NIO; the other collapsed with both. That did not justify a native dependency in the client.

## Not tried

- Followers acknowledging to each other, or streaming uncommitted batches that mirrors hold back. Either saves half a round trip of W.
- Staggered checkpoints. All nodes write one at once, and the two worst intervals at 20 million records ended near a checkpoint's end.
- Refusing transactions by the mirror's own stream lag, which is closer to the cause than queue delay.
- Stream compression and relays. At 60 mirrors a follower's threads used about half a core, so fan-out was not the limit.

## The runs of 0.1.0 and 0.2.0

On the Full size and Wide [set-ups](targets.md#set-ups):

| Version | Case | Commit | Runs or phases |
|---|---|---|---|
| 0.1.0 | T3, 300 mirrors | e2f66f0 | p50 21 ms at 1,000 a second and 20 ms at 3,000. At 6,000: 4,906 / 4,887 / 4,904 committed. |
| 0.2.0 | T1 at full size, p99 (ms) | 926eec4 | 40.8 / 39.7 / 47.4; p50 10.4 / 9.8 / 10.6; propagation 26.7 / 95.2 / 19.3 |
| 0.2.0 | T10, rows a second | 547f780 | 37,907 / 38,416 / 26,702, with 60 mirrors on 12 VMs, while fault tests ran on other VMs |
| 0.2.0 | The same, 30 minutes later | 547f780 | 789 / 104 / 410; p50 12.5 / 12.9 / 15.9; propagation 24.0 / 22.0 / 20.8 |
| 0.2.0 | T2 at full size, p99 (ms) | 926eec4 | 22 at 1,000; 24 at 3,000; 51 at 12,000; 177 at 18,000; 879 at 25,000 |
| 0.2.0 | T3, p99 (ms) | 6c1f47e | 343 / 615 / 393; 51 at 3,000; 30 at 1,000. Calm seconds at 6,000 had 33 to 60. |

**The two full-size runs differ tenfold.** In the second, round trips from an idle VM took 5.1 ms to the leader and 8.3 ms to one follower, against 2 to 3 ms to the others. The leader was
on another VM. We read that as busy hosts, but the JVM options differed too, and the two were not run alternately. On one machine they gave
a p99 of 21 and 25 ms.

## The runs of 0.3.0

These ran on the Separate [set-up](targets.md#set-ups), after the changes of [tracing.md](tracing.md) and [packets.md](packets.md). No check found a wrong answer.

### T1 for ten minutes, at 7974d064

`fleet --mirrors 60 --records 20000000 --seconds 600 --warm-up-seconds 75 --seed 31`. The round trip was 2.06 ms and a sync 0.47, so the floor was 5.6 ms.

| ms | p50 | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| Transactions | 8.1 | 31.7 | 117 | 746 |
| First attempts | 7.7 | 19.2 | | |
| Bound: a store without cost, on the echo's round trips | 5.1 | 16.3 | 27.0 | 78 |
| Bare echo | 2.4 | 9.9 | 17.3 | 64 |
| Propagation | 18.1 | 28.9 | | 118 |

No transaction failed. The median second had a p99 of 24 ms, and twelve seconds exceeded 60 ms; the worst three had 244, 298 and 471.
**Leadership moved twice without an injected fault**, which T11 forbids. The first was a transfer from a leader that judged itself slow. The moves were
362 s apart, as were the seconds with 244 and 471 ms. Whether their hosts were really slow was not examined. Propagation compares clocks, whose
error bound had grown to 23 ms in this run; short runs had a p99 of 17.5 to 19.6 ms.

A point read took 1.2 µs at the median and 3.1 µs at p99. A mirror used 0.52 core, 0.31 of it for reads, and the largest had 5,193 MB resident.

### T3, at 0d4eb6a2

300 mirrors on 30 VMs, 1 million records, 70 s of warm-up and three phases of 30 s. Times in ms.

| Phase | p50 | p99 | Bound of the p99 | Echo p99 | Propagation p99 |
|---|---|---|---|---|---|
| 1 | 13.4 | 76 | 27 | 13 | 43 |
| 2 | 14.4 | 95 | 40 | 18 | 88 |
| 3 | 14.4 | 191 | 37 | 17 | 102 |

No transaction failed, but the leader changed once. The bound is that of a store without any cost, on the round trips of the bare echo. It already
misses the 20 ms, but the measured p99 is 2.4 to 5.2 times the bound, so the network does not explain the miss.

### 25,000 transactions a second

With 1 million records, a first run had a p50 of 13 ms and a steady p99 near 50 ms, until leadership moved and 26,597 transactions were refused.
A second, at eb925f7a, committed 22,399 a second, with four leadership transfers and an echo of 4.3 ms at the median and 20 ms at p99. Its nodes
had different JVM options, left from [an experiment](failover.md#at-fleet-scale).

### Against 0.2.0, at 505ba9b3

`fleet --mirrors 60 --seconds 30 --warm-up-seconds 60`, with one harness, alternately. The first three pairs ran on 16 other, unselected VMs with six mirrors on each of ten. Times in ms.

| Pair | 0.2.0: p50 | p99 | Echo p99 | 0.3.0: p50 | p99 | Echo p99 | Leader changes |
|---|---|---|---|---|---|---|---|
| 1 | 8.5 | 35 | 12 | 6.9 | 24 | 24 | 1 |
| 2 | 9.1 | 59 | 22 | 9.9 | 35 | 9 | 0 |
| 3 | 12.4 | 126 | 26 | 8.7 | 61 | 23 | 0 |
| The usual VMs | 15.2 | 1,521 | 15 | 6.9 | 28 | 11 | 1 |

The new version had the lower p99 in each pair, but the network differed within pairs. Only the first pair is known to have completed its final comparison with the
model; the others were stopped once they had printed their latencies. One more run of 0.3.0 was stopped before that. In the first pair the bound, 39 ms, exceeded the
measured p99, so it is an estimate: the echo also goes to nodes that the product avoids.
