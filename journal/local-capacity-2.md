# T1 and T2 on one machine, after the speed work

This repeats [the first measurement](local-capacity.md) at commit 926eec4: five nodes, 60 mirrors and
1 million records with default settings, on an otherwise idle VM with 32 vCPUs (AMD EPYC).

- T1 is still missed. The median p99 is 21 ms against a target of 5, and propagation takes 39 ms against 20.
- T2 is half met. Capacity is 14,000 a second, 14 times etcd's 1,000, where the target is ten times and 25,000.
- No phase of any run had a wrong answer, a refused read or a reload.

Each of three rounds ran the etcd sweep, T1 and the T2 sweep, in that order. No run was discarded. etcd is
Debian 13's 3.5.16, run by the same harness built from the parent commit, fd61712.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| vCPUs' wait for their host (s): T1 and T2 together | 11.8 | 3.3 | 2.0 |
| vCPUs' wait for their host (s): etcd | 289 | 4.5 | 2.2 |
| Sync (ms): T1, T2, etcd | 0.21, 0.15, 0.21 | 0.15, 0.15, 0.15 | 0.15, 0.15, 0.21 |
| Initial load (s): T1, T2, etcd | 6.7, 6.8, 26.7 | 6.6, 6.5, 15.7 | 6.5, 6.3, 16.0 |
| Start of all mirrors (s): T1, T2, etcd | 15.7, 14.7, 45.3 | 14.2, 14.0, 32.5 | 13.7, 13.9, 34.6 |

Below, times are in milliseconds, except point reads in microseconds. "First" covers the transactions
that committed on their first attempt. Cores are sums over the 60 mirrors and over the five nodes.

## T1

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

## T2, with a tenth of the reads

```sh
OPTIONS="--mirrors 60 --read-rate 15000 --seconds 10 --warm-up-seconds 60"
bin/revmirror bench fleet $OPTIONS --rate 10000,12000,14000,16000,20000,25000
bin/revmirror bench fleet $OPTIONS --rate 1000,750,1000,1250,1500,2000,6000 --target etcd --etcd-binary /usr/bin/etcd
```

![Transaction p99 against load](images/local-latency.svg)

The plot shows the median of the three runs. It omits etcd's first phase, whose rate a later phase repeats.

Capacity was 14,000 in each run, against etcd's none / 1,000 / 1,000. The host disturbed etcd's first run,
which missed 20 ms at every rate. etcd missed at 1,250 in all runs, so the steps between rates cannot
bring the ratio below 11. Phases lasted only 10 s, and only one tuning of etcd was run. The first measurement
found 6,000, but with half the warm-up, so not all of the gain need come from the code.

Offered 25,000 a second, Revmirror commits about 22,900 and fails 2-6% of the transactions. Offered 6,000,
etcd commits about 2,260.

### Revmirror

| Rate | Run | Committed/s | Failed | p50 | p99 | Worst 10 s | First p50 | First p99 | Propagation p99 | Attempts | Reads/s | Point read p99 | Mirror cores | Store cores | Round trip |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 10,000 | 1 | 10,014 | 0 | 2.4 | 7.4 | 7.4 | 2.3 | 6.9 | 12.7 | 1.05 | 899,997 | 22.1 | 13.7 | 8.9 | 0.25 |
| | 2 | 10,014 | 0 | 2.3 | 7.1 | 7.1 | 2.3 | 6.8 | 12.6 | 1.05 | 900,000 | 16.6 | 13.4 | 8.9 | 0.22 |
| | 3 | 10,014 | 0 | 2.4 | 7.8 | 7.8 | 2.4 | 7.3 | 14.8 | 1.05 | 899,994 | 29.2 | 13.8 | 8.8 | 0.22 |
| 12,000 | 1 | 11,998 | 0 | 2.5 | 7.6 | 7.6 | 2.5 | 7.1 | 13.4 | 1.05 | 899,997 | 5.8 | 15.1 | 8.7 | 0.17 |
| | 2 | 12,000 | 0 | 2.5 | 7.5 | 7.5 | 2.5 | 7.0 | 12.6 | 1.05 | 900,000 | 5.9 | 15.2 | 8.7 | 0.18 |
| | 3 | 12,001 | 0 | 2.5 | 7.1 | 7.1 | 2.5 | 6.6 | 13.7 | 1.05 | 900,009 | 5.9 | 14.8 | 8.7 | 0.18 |
| 14,000 | 1 | 14,045 | 0 | 2.7 | 13.6 | 13.6 | 2.7 | 11.6 | 17.9 | 1.06 | 899,985 | 5.0 | 16.3 | 8.4 | 0.15 |
| | 2 | 14,041 | 0 | 2.9 | 10.2 | 10.2 | 2.8 | 9.0 | 16.3 | 1.06 | 900,003 | 5.0 | 16.4 | 8.4 | 0.16 |
| | 3 | 14,044 | 0 | 2.6 | 8.1 | 8.1 | 2.6 | 7.5 | 14.5 | 1.05 | 899,988 | 5.3 | 16.0 | 8.6 | 0.15 |
| 16,000 | 1 | 15,982 | 0 | 3.8 | 38.3 | 38.3 | 3.6 | 25.3 | 27.9 | 1.09 | 900,000 | 5.4 | 17.6 | 8.1 | 0.13 |
| | 2 | 15,975 | 0 | 3.7 | 37.5 | 37.5 | 3.6 | 24.3 | 26.3 | 1.08 | 899,994 | 5.5 | 17.5 | 8.1 | 0.13 |
| | 3 | 15,972 | 0 | 3.4 | 34.3 | 34.3 | 3.3 | 22.2 | 25.9 | 1.08 | 900,000 | 5.6 | 17.3 | 8.2 | 0.13 |
| 20,000 | 1 | 19,874 | 0 | 15.8 | 470 | 470 | 11.9 | 59.7 | 39.9 | 1.25 | 900,003 | 5.6 | 18.1 | 7.7 | 0.12 |
| | 2 | 19,900 | 0 | 17.5 | 746 | 746 | 12.7 | 62.3 | 42.8 | 1.26 | 899,970 | 5.4 | 18.1 | 7.8 | 0.12 |
| | 3 | 19,843 | 0 | 20.2 | 1,410 | 1,410 | 14.5 | 75.4 | 52.9 | 1.28 | 899,979 | 6.2 | 18.4 | 7.5 | 0.12 |
| 25,000 | 1 | 22,901 | 6,648 | 71.1 | infinite | infinite | 38.1 | 213 | 167 | 1.41 | 899,970 | 5.9 | 19.5 | 6.8 | 0.12 |
| | 2 | 22,281 | 14,396 | 77.1 | infinite | infinite | 36.5 | 401 | 97.5 | 1.46 | 899,997 | 5.8 | 19.8 | 6.5 | 0.14 |
| | 3 | 23,022 | 4,891 | 72.7 | infinite | infinite | 38.2 | 215 | 105 | 1.41 | 899,952 | 6.3 | 19.7 | 6.5 | 0.12 |

### etcd

| Rate | Run | Committed/s | Failed | p50 | p99 | Worst 10 s | First p50 | First p99 | Propagation p99 | Attempts | Reads/s | Point read p99 | Mirror cores | Store cores | Round trip |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1,000 | 1 | 1,000 | 0 | 5.7 | 23.8 | 23.8 | 5.5 | 19.3 | 25.7 | 1.07 | 899,979 | 58.4 | 11.6 | 7.5 | 0.24 |
| | 2 | 1,000 | 0 | 4.0 | 16.6 | 16.6 | 4.0 | 15.2 | 20.4 | 1.05 | 900,000 | 60.4 | 10.9 | 7.6 | 0.21 |
| | 3 | 1,000 | 0 | 4.1 | 17.2 | 17.2 | 4.0 | 15.6 | 21.2 | 1.05 | 899,994 | 61.7 | 10.9 | 7.8 | 0.20 |
| 750 | 1 | 747 | 0 | 6.1 | 24.0 | 24.0 | 5.9 | 17.6 | 20.9 | 1.08 | 900,006 | 25.9 | 10.8 | 6.1 | 0.18 |
| | 2 | 746 | 0 | 3.9 | 15.4 | 15.4 | 3.8 | 14.3 | 19.9 | 1.05 | 899,994 | 38.1 | 9.5 | 6.0 | 0.17 |
| | 3 | 746 | 0 | 3.9 | 15.3 | 15.3 | 3.9 | 14.4 | 19.1 | 1.05 | 900,000 | 32.1 | 9.6 | 6.2 | 0.17 |
| 1,000 | 1 | 1,009 | 0 | 7.2 | 27.9 | 27.9 | 6.9 | 20.5 | 21.7 | 1.11 | 899,967 | 19.0 | 12.7 | 6.9 | 0.17 |
| | 2 | 1,009 | 0 | 4.6 | 19.0 | 19.0 | 4.5 | 16.6 | 20.5 | 1.07 | 900,000 | 41.5 | 12.2 | 7.9 | 0.15 |
| | 3 | 1,009 | 0 | 4.2 | 18.6 | 18.6 | 4.1 | 16.6 | 21.3 | 1.06 | 899,997 | 38.9 | 11.6 | 7.7 | 0.15 |
| 1,250 | 1 | 1,263 | 0 | 6.6 | 30.6 | 30.6 | 6.3 | 22.0 | 30.8 | 1.10 | 900,021 | 41.6 | 12.9 | 8.0 | 0.14 |
| | 2 | 1,263 | 0 | 4.6 | 25.6 | 25.6 | 4.5 | 22.6 | 28.5 | 1.07 | 900,003 | 42.9 | 12.2 | 8.5 | 0.13 |
| | 3 | 1,263 | 0 | 4.4 | 22.7 | 22.7 | 4.3 | 20.1 | 25.1 | 1.06 | 900,021 | 40.3 | 12.1 | 8.6 | 0.13 |
| 1,500 | 1 | 1,518 | 0 | 7.1 | 33.9 | 33.9 | 6.8 | 24.5 | 30.1 | 1.12 | 900,006 | 40.9 | 12.4 | 8.5 | 0.13 |
| | 2 | 1,519 | 0 | 5.2 | 28.0 | 28.0 | 5.0 | 23.4 | 32.0 | 1.09 | 899,991 | 43.4 | 12.5 | 9.3 | 0.12 |
| | 3 | 1,519 | 0 | 4.9 | 29.0 | 29.0 | 4.7 | 24.7 | 30.1 | 1.08 | 900,012 | 40.3 | 12.7 | 9.4 | 0.12 |
| 2,000 | 1 | 1,995 | 0 | 8.3 | 64.6 | 64.6 | 7.7 | 38.8 | 49.1 | 1.19 | 900,000 | 52.3 | 12.8 | 9.8 | 0.13 |
| | 2 | 1,993 | 0 | 7.2 | 57.5 | 57.5 | 6.6 | 36.0 | 48.8 | 1.16 | 900,000 | 56.9 | 12.9 | 10.1 | 0.13 |
| | 3 | 1,993 | 0 | 6.3 | 71.4 | 71.4 | 5.9 | 45.5 | 57.0 | 1.16 | 900,009 | 50.6 | 12.8 | 10.1 | 0.13 |
| 6,000 | 1 | 2,019 | 38,737 | infinite | infinite | infinite | 434 | 823 | 843 | 7.54 | 899,934 | 38.7 | 17.8 | 9.0 | 0.11 |
| | 2 | 2,261 | 36,349 | infinite | infinite | infinite | 259 | 555 | 34.5 | 6.87 | 900,024 | 14.1 | 17.8 | 9.1 | 0.11 |
| | 3 | 2,328 | 35,193 | infinite | infinite | infinite | 189 | 675 | 243 | 7.37 | 899,976 | 35.7 | 17.5 | 9.4 | 0.11 |

## Against the baseline

[The baseline](baseline.md) and the later commit 547f780, which has other JVM options for the server than 926eec4,
ran alternately on another VM of the same kind. Each used its own version of the harness.

```sh
bin/revmirror bench fleet --mirrors 60 --records 1000000 --rate 6000 --warm-up-seconds 60 --seconds 25
```

| Runs 1 / 2 / 3 | Baseline | 547f780 |
|---|---|---|
| Committed a second | 3,934 / 4,803 / 5,362 | 5,995 / 5,996 / 5,995 |
| Failed transactions | 41,045 / 24,210 / 13,627 | 0 |
| p50 (ms) | 1,002 / 352 / 93.9 | 4.1 / 3.4 / 2.8 |
| p99 (ms) | infinite | 25.1 / 27.1 / 13.9 |
| p99 of the worst 10 s (ms) | infinite | 32.0 / 42.6 / 19.1 |
| First-attempt p50 (ms) | not reported | 3.9 / 3.3 / 2.7 |
| First-attempt p99 (ms) | not reported | 19.6 / 20.0 / 11.9 |
| Propagation p99 (ms) | 134 / 106 / 79.8 | 43.3 / 43.5 / 30.0 |
| Attempts for each commit | 8.2 / 11.1 / 11.3 | 1.08 / 1.08 / 1.06 |
| Reads a second (millions) | 8.81 / 8.87 / 8.98 | 9.00 / 9.00 / 9.00 |
| Point read p99 (µs) | 1.8 / 1.9 / 1.8 | 1.8 / 1.7 / 1.9 |
| Index lookup p99 (µs) | 10.3 / 10.5 / 10.7 | 12.0 / 13.5 / 13.6 |
| Cores: mirrors | 25.6 / 25.8 / 25.4 | 20.8 / 20.4 / 19.5 |
| Cores: store | 2.8 / 2.7 / 2.7 | 6.4 / 6.8 / 7.0 |
| Resident MB: largest mirror | 525 / 489 / 491 | 455 / 452 / 453 |
| Resident MB: largest node | 4,248 / 4,705 / 4,692 | 1,369 / 1,356 / 1,386 |
| Initial load (s) | 31.7 / 12.9 / 12.6 | 7.0 / 6.6 / 6.5 |
| Round trip (ms) | 0.21 / 0.23 / 0.21 | 0.23 / 0.21 / 0.22 |
| Sync (ms) | 0.23 / 0.24 / 0.16 | 0.16 / 0.15 / 0.16 |
| Wrong answers, refused reads, reloads | 0 | 0 |
| vCPUs' wait for their host (s) | 323 / 12.8 / 0.9 | 16.3 / 0.9 / 0.7 |

The baseline fails at this load and 547f780 sustains it. The store takes 2.5 times the CPU, and the p99 of an
index lookup is over a quarter higher. The host disturbed the first round, and both versions were fastest in the
third, so that pair is the fairest. The baseline's median is higher than the 3,675 of its first measurement.
