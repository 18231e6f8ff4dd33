# Measurements of 0.3.0 on separate machines

[docs/performance.md](../docs/performance.md) has the results. This file has the runs behind them, including the bad ones. No run had a wrong answer.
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

Writing the 20 million records into an idle store took 113 to 120 s.

## Revocation barrier, at 0d4eb6a2

| Mirrors | Barrier p99 (ms) | Propagation p99 (ms) | Note |
|---|---|---|---|
| 60 | 41 | 25 | |
| 300 | 69 | 57 | The leader changed and the hot keys saturated, so the transaction p99 was 3 s |
