# Measurements of 0.3.0 on separate machines

[docs/performance.md](../docs/performance.md) has the results. This file has the runs behind them, including the bad ones. No check found a wrong answer.
[tracing.md](tracing.md) and [packets.md](packets.md) have the runs that led to the changes.

## Set-up

The VMs had 8 vCPUs, shared their hosts with other tenants, and were joined by tunnels. Their steal time differed widely and changed
within minutes. **We chose the 21 of 33 VMs with the least steal time** for the store and the load, so the figures describe the better machines.
Five nodes had a VM each, and 60 mirrors ran three to a VM, with TLS and default JVM options. The floor was 5.6 to 7 ms.

Each run below was made once, on the commit named, while the product was still changing.

## T1 for ten minutes, at 7974d064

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

## T3, at 0d4eb6a2

300 mirrors on 30 VMs, 1 million records, 70 s of warm-up and three phases of 30 s. Times in ms.

| Phase | p50 | p99 | Bound of the p99 | Echo p99 | Propagation p99 |
|---|---|---|---|---|---|
| 1 | 13.4 | 76 | 27 | 13 | 43 |
| 2 | 14.4 | 95 | 40 | 18 | 88 |
| 3 | 14.4 | 191 | 37 | 17 | 102 |

No transaction failed, but the leader changed once. The bound is that of a store without any cost, on the round trips of the bare echo. It already
misses the 20 ms, but the measured p99 is 2.4 to 5.2 times the bound, so the network does not explain the miss.

## T11, at ef32380

`degraded --faults external`, 1 million records, 12 s for each fault. Transaction p99 of the healthy mirrors, in ms. None of their transactions
failed, and none of their reads was refused.

| On | Fault | Before | First 2 s | Afterward |
|---|---|---|---|---|
| Follower | 40 ms of delay | 33 | 51 | 33 |
| | 3% loss; the node had become leader | 37 | 223 | **115** |
| | Suspension | 60 | 111 | 81 |
| | Stalls | 45 | 56 | 44 |
| | Slow disk | 36 | 54 | 33 |
| | Narrow link; the node had become leader | 48 | 334 | 33 |
| 4 of 60 mirrors | Delay | 26 | 32 | 33 |
| | 3% loss | 26 | 25 | 22 |
| | Suspension | 22 | 22 | 22 |
| Leader | 20 ms of delay | 30 | 218 | 25 |
| | 3% loss | 22 | 49 | **33** |
| | Suspension | 21 | 321 | 26 |
| | Stalls | 21 | 521 | 21 |
| | Slow disk | 19 | 18 | 20 |
| | Narrow link | 27 | 328 | 21 |

Both misses, 3.1 and 1.52 times, are a leader with packet loss. The nodes [now count lost pings](slow-leader.md). Leadership also moved three times
without an injected fault, during the first six rows, when the hosts were busy.

## T6, at 0fc571da

60 mirrors, 1 million records, 6,000 transactions a second.

| Leader | Longest gap between commits (ms) |
|---|---|
| Killed | 118, and twice below 100 |
| Paused | 470, 426, 448 |
| Cut off | 363, 363 |

No mirror reloaded or refused a read. The p99 took 2 to 6 s to recover. After one cut-off the hot keys stayed saturated for about 20 s, and 8,646
transactions got `OVERLOADED`. The cause is not established. A new leader's compiler takes up to three cores for 2 s, so we tried
`-XX:PerMethodTrapLimit=0` against deoptimization. Recovery took 3 and 3 s with it, and 3 and 7 s without: no clear gain.

## 25,000 transactions a second

With 1 million records, a first run had a p50 of 13 ms and a steady p99 near 50 ms, until leadership moved and 26,597 transactions were refused.
A second, at eb925f7a, committed 22,399 a second, with four leadership transfers and an echo of 4.3 ms at the median and 20 ms at p99. Its nodes
had different JVM options, left from the experiment above.

## T8, at eb925f7a

60 cold mirrors loaded 20 million records without peers, beside 20 that carried the transactions. All served after 91 s. The transaction p99 was 69 ms
meanwhile, against about 33. There was no election, and the leader sent no snapshot bytes. The largest mirror had 4,958 MB resident.

With `--peers 8000`, at 505ba9b3, the first served after 27 s and all after 50 s. The store sent 856 MB of 40,979, and the leader none. The p99 was 86 ms
meanwhile and about 22 afterward. Three mirrors loaded on each VM, beside one that carried transactions, whose start delay had a p99 of 10 ms.

Writing the 20 million records into an idle store took 102 to 121 s.

## Revocation barrier, at 0d4eb6a2

| Mirrors | Barrier p99 (ms) | Propagation p99 (ms) | Note |
|---|---|---|---|
| 60 | 41 | 25 | |
| 300 | 69 | 57 | The leader changed and the hot keys saturated, so the transaction p99 was 3 s |

With `--suspend-mirror` and 60 mirrors, at 507a9bd5, the slowest barrier took 1,913 ms, and none failed.

## Backup and revert, at 505ba9b3

`fleet --other-writers` with 60 mirrors, 1 million records and 14 phases of 15 s. No transaction failed.

| Phases | Meanwhile | p50 (ms) | p99 (ms) | Echo p99 (ms) |
|---|---|---|---|---|
| 1, 3, 5 | Nothing; the first had a leader change | 9.9, 7.8, 9.2 | 43, 28, 38 | 13, 11, 20 |
| 2, 4, 6 | `backup --continuous` | 7.5, 9.0, 9.0 | 35, 42, 37 | 16, 20, 16 |
| 7, 8 | Also imports of 1.5 million rows, and the revert | 10.0, 8.8 | 53, 39 | 12, 11 |
| 9 to 14 | Nothing | 7.0 to 8.7 | 23 to 30 | 9 to 11 |

`history` named the wrong import's identity and its 1,000,000 changes. `revert` restored 999,000 rows in 17 s and skipped the 1,000 that had been
changed since. An export then equalled the expected rows. The rows were about 45 bytes and had no index; the import of a million took 8 s.

## Against 0.2.0, at 505ba9b3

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
