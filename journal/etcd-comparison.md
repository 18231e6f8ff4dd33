# Comparing with etcd

## Problem

A capacity means little without a peer, and etcd has no mirror, no indexes and no transaction that reruns. The peer needs the same workload and the same
answer check, on a client that a careful team would write.

## The etcd client

| Part | Choice |
|---|---|
| Mirror | One connection to a random node, one watch of the whole key space, and the rows and indexes on the heap. It uses jetcd's gRPC stubs, has no staleness bound and refuses no read. |
| Transaction | It reads its mirror and sends one Txn that compares mod revisions. After a conflict it waits for a random time below a bound that doubles from 2 to 128 ms. |
| Index entry | One index key for each entry. A Txn that changes the entry writes that key, and a Txn that read the entry compares it. The direct writer has to read a row before it replaces it. [benchmark-method.md](benchmark-method.md) has the rejected option. |
| Check | A commit may have read an absent key that was then created and deleted again. etcd cannot detect that, and the history is still serializable. |
| Faults | `slow-disk` does not apply, and `narrow-link` does not limit the Raft streams that a node receives. |

## Capacity on one machine

Both versions ran on the Local [set-up](targets.md#set-ups) with a tenth of the reads, on an otherwise idle VM, alternating with Debian 13's etcd 3.5.16. No run had a wrong answer,
a refused read or a reload. The target was ten times etcd's capacity, and 25,000 a second.

### 0.1.0: six times

A pilot ran once at commit 2f8ac80, and the three main runs at 5e6efc8.

```sh
OPTIONS="--mirrors 60 --read-rate 15000 --seconds 10 --warm-up-seconds 30"
bin/revmirror bench fleet $OPTIONS --rate 3000,4000,6000,7000,8000
bin/revmirror bench fleet $OPTIONS --rate 1000,500,750,1000 --target etcd
```

| System | Rate | p99 of the three runs (ms) | Pilot's p99 (ms) |
|---|---|---|---|
| Revmirror | first phase: 3,000 (pilot 2,000) | 31.0 / 24.1 / 25.1 | 23.9 |
| | 4,000 | 8.1 / 7.8 / 7.6 | |
| | 6,000 | 16.0 / 16.0 / 21.1 | 11.1 |
| | 7,000 | 169 / 40.3 / 39.3 | |
| | 8,000 | 11.9 / 29.2 / 84.1 | |
| | 10,000 | | infinite; 7,848 committed a second |
| etcd | first phase: 1,000 (pilot 250) | 315 / 306 / 318 | 224 |
| | 500 | 14.1 / 13.3 / 12.3 | 15.3 |
| | 750 | 18.5 / 16.5 / 16.9 | |
| | 1,000 | 22.4 / 18.5 / 19.4 | 23.9 |
| | 2,000 | | 258 |
| | 4,000 | | infinite; 1,508 committed a second |

Neither system's mirrors had warmed up in the first phases.

Capacity was 8,000 / 6,000 / 4,000 against etcd's 750 / 1,000 / 1,000: six times by the medians, where
the target is ten times and 25,000. The ratio is rough. Phases lasted 10 s, no rate between 1,000 and
2,000 was tried for etcd, and only one tuning of etcd was run. The phase at 7,000 cost the mirrors more
CPU than the one at 8,000 in every run; JIT compilation is the suspect, but that was not checked. At
10,000 the mirrors used 24 cores and the store 3.2, so the limit on one machine is the mirrors' CPU.

### 0.2.0: 14 times

At commit 926eec4, each of three rounds ran the etcd sweep, [T1](latency-breakdown.md#the-fleet-of-020-on-one-machine) and the T2 sweep, in that order. No run was discarded. etcd was
run by the same harness built from the parent commit, fd61712.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| vCPUs' wait for their host (s): T1 and T2 together | 11.8 | 3.3 | 2.0 |
| vCPUs' wait for their host (s): etcd | 289 | 4.5 | 2.2 |
| Sync (ms): T1, T2, etcd | 0.21, 0.15, 0.21 | 0.15, 0.15, 0.15 | 0.15, 0.15, 0.21 |
| Initial load (s): T1, T2, etcd | 6.7, 6.8, 26.7 | 6.6, 6.5, 15.7 | 6.5, 6.3, 16.0 |
| Start of all mirrors (s): T1, T2, etcd | 15.7, 14.7, 45.3 | 14.2, 14.0, 32.5 | 13.7, 13.9, 34.6 |

Times are in milliseconds, except point reads in microseconds. "First" covers the transactions
that committed on their first attempt. Cores are sums over the 60 mirrors and over the five nodes.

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

#### Revmirror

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

#### etcd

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

## 0.6.0, beside etcd 3.4.23

The newest etcd that we could install was Debian 12's 3.4.23; conda-forge offered 3.4.16. The harness asks for 3.5, but ran, and found no wrong answer.
**These figures probably understate a current etcd:** 3.5.16 committed 2,260 a second above, with more mirrors and tuned JVM options. The mirrors now have default options.
The commands are in [the manual](../docs/performance.md#beside-etcd). etcd ran with the harness of bc9979bb, and not on the same VM as Revmirror. Its sweeps lost 43, 58 and 7 s to the host.

| Offered | etcd: committed | p99, ms |
|---|---|---|
| 500, the first phase | All | 143; 58; 48 |
| 1,000 | 1,006; 983; 984 | 303; 131; 88 |
| 1,500 | 632; 633; 746 | Failed |
| 2,000 | 722; 653; 686 | Failed |
| 3,000 | 740; 974; 1,104 | Failed |
| 6,000 | 937; 1,310; 1,589 | Failed |

No phase met 20 ms, but 500 a second did in the second phase of each failover run, at 13 to 16 ms. So its capacity is about 500.

| etcd in a burst | Commits resume, ms | Failed |
|---|---|---|
| From 500 to 2,000 a second, the leader killed | 1,141; 2,188; 2,152 | 3,779; 4,815; 4,600 |
| Then paused | 1,103; 1,065; 985 | 3,357; 5,036; 3,519 |
| From 250 to 1,000, killed | 1,625 | 1,972 |

We had expected it to sustain 2,000, so the last row was added. The causes of its failures were not recorded, and may include choices of our etcd client.

**Revmirror's first sweep, at 33c5521d, lost 572 s and compares nothing.** It failed 641 transactions at 6,000 a second, in its first phase, and had a p99 of 348 ms at 12,000, 2,970 at 24,000 and 5,004 at 45,000, of which 27,204 committed.
A second, at 32cc0ffa, lost 53 s and failed none. Its p99 was 29, 30, 48, 316, 1,230 and 3,425 ms, so no phase met 20 ms; it committed 31,619 of 32,000 and 37,861 of 45,000.
On quiet hosts the same fleet has a p99 of 7 to 10 ms at 6,000 a second, [before each burst](speed-against-0.5.0.md#the-release). So its capacity is at least 6,000, and was not determined.

## The etcd API

Version 0.1.0. The [etcd API](../docs/etcd-api.md) beside etcd 3.5.16, five nodes each, one run on each of three Small machines, with
`fleet --target etcd --mirrors 2 --records 50000 --read-rate 1000 --rate 1000,3000 --seconds 6 --warm-up-seconds 35`:

| | p50 at 1,000/s | p99 at 1,000/s | Committed of 3,000/s |
|---|---|---|---|
| Revmirror | 4.7 (4.7) ms | 20 (25) ms | 2,159 (1,937) |
| etcd | 9.7 (11.9) ms | 51 (93) ms | 1,222 (877) |

At 118706f, the single runs committed 2,982 / 1,937 / 2,159 of 3,000, against etcd's 2,522 / 1,222 / 877.
