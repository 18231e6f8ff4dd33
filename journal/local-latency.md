# T1, T2 and T5 on one machine, beside 0.2.0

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

## T1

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

## T2: a failed measurement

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

etcd was not run: the harness needs 3.5, and the available Debian and conda-forge packages were 3.4.

## With polling restored, at 505ba9b3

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
