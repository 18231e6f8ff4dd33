# Baseline

The tag `baseline` is commit 8a57fc0, the first on which the main job ran end to end. Later versions
are measured against it with the same commands and workload.

Machine: an otherwise idle VM with 32 vCPUs (AMD EPYC) and one disk. Five store nodes and all mirrors
ran on it, without TLS. The round trip was 0.21-0.41 ms and a prewritten sync took 0.15-0.22 ms.

```sh
bin/revmirror bench fleet --mirrors 60 --records 1000000 --rate 6000 --seconds 30
bin/revmirror bench fleet --mirrors 3 --records 20000000 --rate 6000 --seconds 30 --warm-up-seconds 15
```

The next commit, 5affb12, adds only stream coalescing. It was run alternately with the baseline.

| | Baseline, 60 mirrors (3 runs) | 5affb12, 60 mirrors (3 runs) | Baseline, 3 mirrors, 20 million records (1 run) |
|---|---|---|---|
| Committed a second, of 6,000 | 3,622 / 4,018 / 3,675 | 4,286 / 4,060 / 4,543 | 6,007 |
| p50 (ms) | 2,036 / 720 / 2,102 | 522 / 943 / 469 | 2.2 |
| p99 (ms) | infinite | infinite | 5.3 |
| Failed transactions | 60,341 / 48,250 / 60,308 | 43,128 / 46,881 / 36,101 | 0 |
| Attempts for each commit | 7.5 / 7.1 / 8.6 | 5.8 / 8.2 / 10.6 | 1.02 |
| Propagation p99 (ms) | 150 / 126 / 162 | 140 / 124 / 109 | 3.5 |
| Reads a second (millions) | 8.7 / 8.7 / 8.1, of 9 | 8.5 / 8.7 / 8.9, of 9 | 0.45, of 0.45 |
| Point read, index lookup p50 (µs) | 0.76-0.78, 3.8-3.9 | 0.73-0.77, 3.7-3.9 | 0.95, 4.6 |
| Cores: each mirror | 0.43-0.45 | 0.42-0.43 | 0.82 |
| Cores: leader, each follower | 1.2-1.3, 0.3-0.4 | 1.2-1.3, 0.3-0.4 | 1.5, 0.7-0.9 |
| Resident MB: largest mirror | 505-522 | 491-530 | 4,716 |
| Resident MB: largest node | 4,491-4,892 | 4,474-4,929 | 9,769 |
| Initial load, start of all mirrors (s) | 14-24, 21-26 | 13-15, 20-23 | 284, 23 |
| Wrong answers, refused reads, reloads | 0 | 0 | 0 |

The busiest node is taken to be the leader.

## What it shows

- The baseline misses T1 on the Local set-up entirely. The mirrors use 26 of the 32 cores and the
  store 2.6. By the median read times, the reads alone take about 12 cores.
- The overload feeds itself. A key with 50 transactions a second cannot keep up once an attempt takes
  more than 20 ms, and the retries take CPU from everything else.
- Coalescing by itself committed 17% more (medians), but did not end the collapse.
- The initial load runs at about 70,000 rows a second, a third of T10.

## 0.2.0 against the baseline

The baseline and the later commit 547f780, which has other JVM options for the server than 926eec4,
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
