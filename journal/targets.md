# Performance targets

## Problem

"Fast" needed figures that a change could meet or miss. We set targets for one job, a fleet of API servers that reads from its mirrors and commits
transactions through bulk jobs, deploys and failovers, and we judge each release against them. This entry has the targets, the verdicts and the runs that
[the manual](../docs/performance.md) no longer shows. [Benchmarks](../docs/benchmarks.md) defines the workloads; commands below follow `bin/revmirror bench`.

## Verdicts on 0.7.0

This release pursued five targets, and **meets none of them in every run**. The runs are in [time-at-full-size](time-at-full-size.md#the-speed-work-of-070) (Separate) and [speed-against-0.6.0](speed-against-0.6.0.md) (Local).

| Id | Target | Measured | What stands in the way |
|---|---|---|---|
| T2 | Separate, 25,000 a second: twice the bound, and no failure | 2.3 and 3.1 times, and no failure; 0.6.0 had 2.4, 7.4 and 3.2 | The network's tail, and the slowest machines' wake-ups |
| T18 | Nothing is refused below 90% of the peak. Above it no read is refused beside an idle core, and the p99 is back within a second. | At two thirds of the peak, one run failed nothing, and one 4 transactions and over 1% of the direct writes. No read was refused in two runs. The first second after the overload is not measured. | Hot keys; [the processors of the slowest mirrors, or a narrow link](lagging-mirrors.md) |
| T6 | The burst: no second above 300 ms | [1,365 to 1,878 ms](speed-against-0.6.0.md#the-burst-with-the-final-window); 0.6.0 had 1,168 to 1,853 | [Compilation in the load generators and the new leader, on a saturated machine](burst-costs.md) |
| T10 | 100,000 bulk rows a second at 1.5 times the p99 | 44,700 to 48,400 at 1.4 to 1.9 times. Builds and expiry were not timed at full size. | [2.1 to 2.5 µs a row in every replica](cheaper-apply.md); [stalls](job-stalls.md) |
| T2 | 8 mirrors: a capacity of 120,000 | 90,000; a peak of 117,000 to 118,000 | [The core loop](core-loop-profile.md), whose profile is flat |

Of the figures to hold, T1 had 1.5 and 1.7 times the bound, and 1.9 and 1.8 after the overload. A mirror's reads and memory are unchanged within the noise. T9 and three cases of T12 held with [design `b`](admission-by-backlog.md), and were not run again. The runs of T11 failed nothing, but were too noisy for a ratio.

## Verdicts on 0.6.0

The runs are in [speed-against-0.5.0](speed-against-0.5.0.md) (Local), [time-at-full-size](time-at-full-size.md#the-release-of-060) (Separate) and [sizing](sizing.md). The last column links the bound, the remaining cost and the attempts.

| Id | Target | Measured | Verdict |
|---|---|---|---|
| T1 | Separate: a p99 of 1.25 times the bound | 1.7 and 1.8 times | [Missed](time-at-full-size.md#what-stands-in-the-way): the round trip's tail, then the hot keys |
| T1 | Local, saturated: no failure or election, and 40 ms | Neither; 1,272, 37 and 47 ms | [Missed](saturated-machines.md#the-saturated-fleet) for the p99 in two of three runs. The bound is 7 ms, and the rest is waiting for cores. The run of 120 s was not made. |
| T2 | Separate, 25,000 a second: 1.5 times the bound | 3.8 times | [Missed](time-at-full-size.md#what-stands-in-the-way) |
| T2 | 8 mirrors: a capacity of 120,000 | 70,000; 90,000 in two of five runs | [Missed](peak-rate.md): the leader's core loop takes 11 µs a commit, against a bound of 2.5. A second thread was built and not kept. |
| T3 | 300 mirrors: 1.5 times the bound | 2.2 times | [Missed](time-at-full-size.md#what-stands-in-the-way) |
| T4 | Compressed reads as fast as 0.5.0 | 6 to 14% slower | [Missed](sizing.md#the-targets-that-remain-missed) |
| T5 | A mirror takes 0.9 times the raw data | 0.88 after a load; 0.96 while it writes its cache's snapshot | Met after a load |
| T6 | The leader fails in a burst: no failure, and twice the p99 1 s after it | See [the runs](speed-against-0.5.0.md#the-release) | Met in every run with the smaller window: killed, paused, cut off, in a third burst and at 25,000 a second |
| T6 | A first term: no second above 3 times | 13 to 17 times, for one second | [Missed](aot-cache.md). The election alone stops commits for 52 to 59 ms, which is ten times the p99. A rolling restart was not measured. |
| T7 | A start from the cache in 4 s on two cores | 5.6 s at best | [Missed](sizing.md#the-targets-that-remain-missed) |
| T8 | 60 cold mirrors in 60 s, or 30 with peers | 67 and 82 s | [Missed](time-at-full-size.md#what-stands-in-the-way): the mirrors' processors |
| T9 | One read-modify-write for each latency, also at ten times the load; 2.5 attempts; others' p99 1.5 times; 6,000 guarded writes | 0.91 and 0.68; 2.3; 1.5 and 2.8 times; 5,996 | Missed at ten times the load, in one Local run, and not analyzed. [0.4.0](#verdicts-on-040) met the rate on separate machines, where a turn is longer. |
| T10 | 100,000 rows a second at 1.5 times the p99; 75,000 on separate machines | 35,000 at 1.0 to 2.1 times; 28,400 | [Missed](first-bulk-job.md#the-bound) |
| T11 | A slow machine: 1.5 times after 1 s, and no failure | At most 1.3 times after 2 s, in nine faults of one Local run | Met, as far as the harness resolves it |
| T12 | A heavy client causes no election or refusal | None in 24 cases with 16 threads, in one Local run | Met; [known issues](../docs/known-issues.md) has exceptions |
| T13 | A deploy: twice the p99, and no failure | 705 failed, in one Local run whose control phase failed too | [Missed](saturated-machines.md#the-saturated-fleet): new JVMs need 7 cores to compile, and none is free. [A warm-up](library-warm-up.md) and [fewer snapshots](mirror-cache.md#small-copies-of-a-busy-store) were built; one run before the latter failed 3,825. |
| T14 | 1,000 mirrors: 20 ms on 32 cores; a leader's loss refuses no read | 182 ms; none refused | [Missed](wide-fleet.md) for the p99, whose bound is 3 ms; met for the reads |
| T15 | A partial mirror: 0.01 core, serving in 1.5 s | 0.021; 2.1 s cold | [Missed](sizing.md#the-targets-that-remain-missed) |
| T16 | Two regions: one stream each, and 1.1 times the p99 at home | One stream; 1.46 times | [Missed](sizing.md#the-targets-that-remain-missed) for the p99 |
| T17 | 50 million rows in 3 times the time of 20 million; an import in 60 s | [At most 2.0 times](large-stores.md); 97 s | [Missed](sizing.md#the-targets-that-remain-missed) for the import |

## The targets of 0.4.0

The targets changed between releases, so each table of verdicts repeats those of its time. The load is 6,000 transactions a second and 60 mirrors unless stated.
The *bound* estimates the p99 of a store without any cost, from the round trips of a bare echo to all nodes in the same run. It is too high while one node is slow.
*Capacity* is the highest rate with a transaction p99 of at most 20 ms (since 0.4.0, on separate machines, twice the bound), a propagation p99 of at most 100 ms and no refused read.

| Id | Case | Target |
|---|---|---|
| T1 | Transaction latency | Separate, 20 million records: a p99 of 1.25 times the bound. Local: half that of 0.2.0. Both: p99.9 at most 3 times the p99, propagation p99 20 ms, and no second above 3 times the median second |
| T2 | Capacity | Separate: 25,000 a second, and 40,000 on quiet hosts. Local with a tenth of the reads: 25 times etcd. With 8 mirrors and 1,000 reads a second: 100,000 |
| T3 | 300 mirrors | A p99 of 1.5 times the bound |
| T4 | Reads of 20 million rows | A raw point read 1.1 times as fast as `ConcurrentHashMap`, a lookup 1.8 times as fast as CQEngine, typed within 1.5 times raw, and the point-read p99 of 0.2.0 under T1 |
| T5 | Cost of a mirror | 1.5 times the raw data, flat under churn and returned after deletes; 0.1 core to follow |
| T6 | The leader fails, also at 25,000 a second and in a fourfold burst | Commits resume in 0.15 s (killed) or 0.5 s; the p99 is within 2 times after 1 s; no reload, refused read or failed transaction. A transfer or rolling restart has no second above 3 times |
| T7 | One mirror starts with 20 million rows | 8 s cold, 4 s from its cache directory |
| T8 | 60 cold mirrors start | 30 s with peers, 75 s without; commit p99 at most 2 times; no election; no snapshot bytes from the leader |
| T9 | One hot index entry of 1 to 10,000 rows | 80% of 1 / latency, 90% of that at ten times the load, 2.5 attempts, no starved mirror; 6,000 guarded writes a second; unrelated p99 at most 1.5 times |
| T10 | An unpaced bulk job | Transaction p99 at most 1.5 times and no stale mirror; within that, 200,000 rows a second or 70% of the bandwidth limit |
| T11 | One slow node, or a twentieth of the mirrors | After 1 s, the healthy mirrors' p99 is at most 1.5 times, and nothing of theirs fails. No leader change in ten minutes on quiet hosts |
| T12 | One client repeats any legal request, on 16 to 2,000 threads | No leader change and no refusal of another client; their p99 at most 2 times, plus one transfer time for a commit above 256 KB |

## Set-ups

All are AMD EPYC VMs with JDK 25. The floor of a commit is 2.5 round trips and one sync; Revmirror needs two round trips. Separate VMs shared their hosts with other tenants and were joined by tunnels.

| Version | Set-up | Hardware | Data | Floor of a commit |
|---|---|---|---|---|
| All | Local | One 32-vCPU VM: 5 nodes, 60 mirrors | 1 million records | 0.7-0.8 ms for 0.2.0; under 1 ms |
| 0.1.0, 0.2.0 | Full size | 5 nodes of 8 vCPUs, 60 mirrors on 30 VMs of 8 vCPUs, TLS | 20 million records, 2,957 MB, compressible 4.1 times | about 8 ms |
| | Wide | The same VMs with 300 mirrors, TLS | 1 million records | about 8 ms |
| | Small | One 8-vCPU VM with all processes | as stated | |
| 0.3.0 | Separate | 8-vCPU VMs with TLS: one for each of 5 nodes, and 20 for 60 mirrors, three to a VM, with default JVM options | 1 million records unless stated | 5.6 to 7 ms |

For 0.2.0 a round trip took about 3 ms when idle, and up to 8 ms under load or on a busy host. Its runs used the last commits before the release. After 926eec4 the product
changed twice: the nodes' JVM options (547f780), and how an empty node finds its cluster (f4d17a4). No benchmark ran on f4d17a4.

For 0.3.0, steal time differed widely between VMs and changed within minutes. **We chose the 21 of 33 VMs with the least steal time**, so its figures describe the better machines.
Each run was made once unless stated, while the product was still changing. Each mirror made 150,000 reads a second.

## Verdicts on 0.4.0

The set-up is Separate as for 0.3.0, but **the VMs were not selected**. No check found a wrong answer. The versions alternated on the same machines, with
`fleet --mirrors 60 --records 1000000 --rate 6000,25000 --warm-up-seconds 50 --seconds 30 --seed 41` to `44`. In the first three pairs the nodes of 0.4.0 (dfcbcab)
had [compiler options that were then reverted](synchronized-stalls.md#keeping-untaken-branches-in-nodes-adopted-then-reverted). Times are in ms.

| Pair | 6,000 a second, p50 / p99 / p99.9 / bound: 0.3.0 | 0.4.0 | 25,000 a second, p50 / p99: 0.3.0 | 0.4.0 |
|---|---|---|---|---|
| 1 | 5.7 / 16.8 / 26.6 / 10.0 | 5.6 / 15.7 / 24.6 / 9.3 | 11.1 / 211; a leader change | 23.5 / 673; a leader change |
| 2 | 5.8 / 15.7 / 23.6 / 9.1 | 5.9 / 19.6 / 30.6 / 20.0 | 10.3 / 28,820 failed; a leader change | 10.8 / 45.6 |
| 3 | 5.9 / 16.5 / 24.7 / 10.4 | 6.5 / 20.5 / 34.9 / 13.4 | 9.7 / 42.8 | 16.6 / 434 |
| 4, default options | 8.3 / 26.9 / 43.7 / 17.3 | 7.2 / 20.4 / 31.0 / 13.9 | 16.3 / 147 | 15.2 / 320 |

At 6,000 a second the p99 follows the bound, and the versions do not differ. At 25,000 the p99 of 0.4.0 was the higher one in three of four pairs, and none of its
transactions failed. The spread between runs of one version is as large as that difference, and its cause in the fourth pair is not established.

| Target | Measured | Verdict |
|---|---|---|
| T1, Separate | 20 million records, two phases of 45 s: p99 18.0 and 17.8 ms, 1.6 times the bound; p99.9 28; propagation p99 18 | Missed for the p99 |
| T1, Local | Three alternated runs of 120 s at dfcbcab: p99 34.2, 39.4, 20.5 ms; 0.2.0 had 29.5 (on a contended host), 25.6, 22.4 | Missed |
| T2, Separate | See above | Missed |
| T4, point-read p99 under load | 1.9 to 2.2 µs with 1 million records; 0.3.0 had 2.2 to 3.9 | Not compared with 0.2.0 on these machines |
| T6 | [A burst with a leader crash](client-window.md#a-burst-on-a-saturated-machine-not-solved) fails transactions; [a node's first term](failover.md#the-warm-up-was-being-discarded) stalls | Missed |
| T9 | [101 to 102% of 1 / latency](background-rate.md#heavy-clients), 2.0 attempts, 5,998 guarded writes a second; unrelated p99 1.3 to 1.7 times beside those | Met, but for that p99 |
| T10 | [About 23,000 rows a second](background-rate.md#bulk-jobs) at 1.2 times the p99 in quiet minutes, and up to 2.9 times in others | Missed |
| T12 | No leader change or failure; [six of 15 cases](background-rate.md#heavy-clients) exceed twice the p99 | Missed |

With a warm-up of 90 s, `failover --mirrors 40 --read-rate 15000 --burst --seconds 21` failed 4,555, 7,556 and 8,219 transactions at dfcbcab, alternated with
40,134, 33,856 and 38,675 for 0.3.0. Its median was 52 to 65 ms against 5 to 12, because transactions wait instead of failing.

T3, T7, T8, T11 and the comparison with etcd were not run on separate machines with this version.

## Verdicts on 0.3.0

It meets the targets for typed reads, for the time to resume after a failover at 6,000 transactions a second, and for most slow machines. It **misses those for transaction
latency, capacity, raw reads, starts, bulk jobs and latency beside heavy clients**. No check found a wrong answer.

### Transactions

[write-path-latency.md](write-path-latency.md#the-runs-of-030) has the runs on separate machines.

| Target | Conditions | Measured | Verdict |
|---|---|---|---|
| T1: p99 of 5 ms, propagation p99 20 ms | [Local](synchronized-stalls.md#the-runs-that-showed-the-regression), three runs on a contended host | p50 7.5 to 14 ms, p99 0.5 to 2.2 s, up to 0.2% failed; propagation 78 to 122 ms | Missed |
| T1: p99 of 3 floors (17 ms), propagation p99 20 ms | Separate, 20 million records, ten minutes | p50 8.1 ms, p99 32 ms (bound 16), p99.9 117 ms; propagation 29 ms, with up to 23 ms of clock error | Missed |
| T2: 100,000/s | Local, 8 mirrors with 1,000 reads/s, 8 s phases, three runs | 50,000/s at a p99 of 11 to 20 ms; at most 58,000/s | Missed |
| T2: 25,000/s | Separate, two runs | A p99 near 50 ms at best; both runs had leader changes and refusals | Missed |
| T3: 300 mirrors within capacity | Separate, 30 VMs for the mirrors, three phases | p50 14 ms, p99 76 to 191 ms (bound 27 to 40); propagation 43 to 102 ms | Missed |

```sh
fleet --mirrors 60 --passive-mirrors 1 --seconds 30 --warm-up-seconds 110                         # T1, Local
fleet --mirrors 60 --records 20000000 --seconds 600 --warm-up-seconds 75                          # T1, Separate
fleet --mirrors 8 --read-rate 1000 --rate 25000,50000,75000,100000 --seconds 8 --warm-up-seconds 8  # T2
fleet --mirrors 300 --rate 6000,6000,6000 --seconds 30 --warm-up-seconds 70                       # T3
```

- **On one machine the limit is CPU scheduling.** The mirrors keep most vCPUs busy, so every thread wake-up waits for one, and the hot keys saturate
  for seconds at a time. Version 0.2.0 had a p99 of 41 ms there, on a quieter host. Local capacity with 60 mirrors, and etcd, have no current figure.
- **On separate machines, hot keys amplify the network's tail.** A key takes one read-modify-write for each commit latency, and the
  workload puts 50 a second on its hottest keys. They saturate once a commit takes 20 ms. [Traces](tracing.md) break the latency down.
- **The store's own limit is the leader's consensus thread**, at [about 15 µs a commit](commit-cost.md). Above it, excess transactions get `OVERLOADED`.

### Reads and memory

`reads --records 20000000 --seconds 0.5`, Local, one thread, with `-Xmx14g -Xmn256m`. Times are [medians of three](read-path.md).

| T4 | Mirror | Compared with | Verdict |
|---|---|---|---|
| Raw point read: 1.5 times as fast | 0.79 µs | `ConcurrentHashMap`: 0.88 µs | Missed: 1.11 times |
| Lookup of 10 rows: 2 times as fast | 3.2 µs | CQEngine: 5.7 µs | Missed: 1.80 times |
| Typed point read and lookup: at most 1.5 times raw | 0.85 and 4.5 µs | | Met: 1.07 and 1.41 times |
| Permission check of three gets and a lookup: 2 times as fast | 7.3 µs; 6.3 with `prefetch` | Version 0.2.0: 12.6 µs | Missed: 1.73 and 1.99 times |
| Point-read p99 under T1, Separate: 2 µs | 3.1 µs | | Missed |
| `getAll` of 16 keys | 0.24 µs a key | | |

A point read waits for two dependent cache misses. `getAll` and `prefetch` overlap those of several keys.

| [T5](memory-compaction.md) | Conditions | Measured | Verdict |
|---|---|---|---|
| Resident memory: 1.5 times the raw data | 20 million records of 2,957 MB; a heap of 128 MiB | 4,416 to 4,479 MB, 1.49 to 1.51 times | At the limit |
| | The largest mirror of T1, with its load generator | 5,193 MB, 1.76 times | Missed |
| Flat over an hour of churn | `memory`, 2 million rows | 838 to 874 MB, level in the second half | Met within 5% |
| After deleting 90%: 1.5 times a fresh load | The same | 53 MB reserved, as after a fresh load | Met |
| 0.05 core to follow; 3.5 cores for five nodes | T1, Local | 0.07 to 0.10; 5.4 to 5.9 | Missed |

### Failures and slow machines

All ran Separate, with `failover` or `degraded` and external faults. [failover.md](failover.md#at-fleet-scale) and [the table below](#t11-each-fault-of-030) have each case.

| Target | Measured | Verdict |
|---|---|---|
| T6, leader killed: commits resume in 0.25 s | At most 118 ms in three faults | Met |
| T6, paused or cut off: 0.6 s | 363 to 470 ms in five faults | Met |
| T6: p99 within 2 times after 2 s; no reload, refused read or failed transaction | 2 to 6 s. After one cut-off it took 20 s, with 8,646 `OVERLOADED`. No reload or refused read | Missed |
| T6 at 25,000/s (Local, 8 mirrors) | 155 to 209 ms killed and 495 to 522 ms paused in [two of three runs](failover.md), but with `OVERLOADED` | Missed |
| T11, one slow node or four slow mirrors: p99 at most 1.5 times after 2 s; no failure | Held in 13 of 15 faults. A leader with 3% packet loss gave 1.52 and 3.1 times. No failure | Missed for packet loss |
| T11: no leader change in ten healthy minutes | Two in the run of T1 | Missed |

### T11: each fault of 0.3.0

At ef32380, `degraded --faults external`, 1 million records, 12 s for each fault. Transaction p99 of the healthy mirrors, in ms. None of their transactions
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

### Starts and reloads

These have 20 million records.

| Target | Conditions | Measured | Verdict |
|---|---|---|---|
| T7, cold: 6 s | [One mirror](mirror-cache.md) on 8 cores of a busy machine, under a profiler | 7.8 s | Missed |
| T7, from the cache directory: 4 s | The same | 3.8 s; 5.9 s with 480,000 commits to replay | Missed |
| T8, 60 cold mirrors without peers: 75 s | Separate, beside 20 mirrors with the transactions | 91 s | Missed |
| T8, with peers: 30 s | The same, with `--peers 8000` | 50 s; the store sends 1.3 copies | Missed |
| T8: commit p99 at most 2 times; no election; no snapshot bytes from the leader | Both runs | 69 ms against 33 without peers, and 86 against 22 afterward with them; none; none | p99 missed |

T8 is `reload --records 20000000 --mode cold --mirrors 20 --reloading-mirrors 60`. Each VM had four mirrors.

### Hot entries, bulk jobs and heavy clients

These ran Separate with `hot`, `bulk` and `heavy`, but on ten VMs for the mirrors, with 300,000 records, 5,000 reads a second in each mirror and
phases of 5 to 10 s. [heavy-clients.md](heavy-clients.md) has each case.

| Target | Measured | Verdict |
|---|---|---|
| T9, `count` or `find` of one row: 80% of 1 / latency, 90% of it at ten times the load, 2.5 attempts | 121 to 165 a second, at least 100%; 2.0 to 2.4 attempts | Met |
| T9, `count` of 10,000 rows | 116 a second, 87%; 110 at ten times the load | Met |
| T9, `find` of 10,000 rows, three phases each | 97 to 98 a second, 100%; 90 to 103 at ten times the load; 2.0 attempts; no starved mirror | Met; one phase of an earlier run had 68 |
| T9: unrelated p99 at most 1.5 times | At most 1.25 times in those phases | Met |
| T9, guarded writes: 6,000/s | 5,950 to 5,980/s of 6,000 offered | Met |
| T10, rows of 150 B: 200,000 a second at 2 times the p99 | 40,200 a second at 92 ms against 41 | Missed |
| T10, rows of 2 KB: 70% of the bandwidth limit | 13,200 a second, of an estimated 13,600, at 69 ms against 22 | p99 missed |
| T12, 24 expensive requests on 16 and 256 threads: no election, and no refusal of another client | None in 48 phases | Met |
| T12: others' p99 at most 2 times | 10 requests hold it. The others give up to 184 ms against 20 | Missed |

A fleet's first bulk job has a transaction p99 near 280 ms, while the mirrors compile the code for it. No transaction overtakes a large
commit in the stream, and 2 MB take 140 ms to reach a follower's 15 mirrors.

### Revocation and history

| Target | Conditions | Measured | Verdict |
|---|---|---|---|
| Barrier p99: 2 times that of propagation | `barrier`, Separate, 60 and 300 mirrors | 41 against 25 ms; 69 against 57 ms | Met |
| With a suspended mirror: 2.2 s | `barrier --suspend-mirror`, Separate | At most 1.9 s | Met |
| Continuous backup: 25,000 commits a second | [One node](history.md), 40 s | It keeps up | Met |
| `history` over an hour: 10 s | 23.8 million generated commits, three runs | 2.1 s on 32 cores, 4.5 s on two | Met |
| No cost to transactions | Separate, three phases with a continuous backup and three without | p99 of 35 to 42 ms with it, 28 to 43 ms without | Met within the noise |
| | Importing 1.5 million rows and reverting a million, which took 17 s | p99 of 53 and 39 ms; no failure | Missed, as by any bulk job |

### An estimate for 3,000 mirrors

Not measured. The stream would total 6 GB/s. If compression divides that by three, each of
four followers sends 500 MB/s in about 45,000 socket writes a second. That needs a 10 Gbit/s link, and at 50 µs a write over half
of its four client loops. Losing a follower or running a bulk job would exceed it. Learners can take mirrors, but the leader sends every
batch to each of them from its core loop. That size therefore needs a relay tier, which does not exist.

## Verdicts on 0.2.0

It had the ten targets T1 to T10. It meets those for memory and for failover at 6,000 transactions a second, and has [14 times the capacity of etcd](etcd-comparison.md).
It **misses those for transaction latency, absolute capacity, point reads, cold starts and bulk throughput**. No run had a wrong answer.

Figures are the median of three runs or phases, with the worst in parentheses, unless marked otherwise. "Failed" means that over 1% of transactions were refused or timed out.

### Transactions

| Target | Measured | Peer | Verdict |
|---|---|---|---|
| T1, Local: 6,000/s at p99 5 ms, propagation p99 20 ms | 5,995/s; p50 3.4 (4.1) ms, p99 25 (27) ms; propagation 43 (44) ms | etcd 3.5.16, with a tenth of the reads, commits 2,261/s | Missed; p50 is 4.5 floors |
| T1, full size: p99 of 3 floors, propagation p99 20 ms | First run: 5,973/s; p50 10.4 (10.6) ms, p99 41 (47) ms; propagation 27 (95) ms. Second run, with slower round trips: 6,017/s; p50 13 (16) ms, p99 410 (789) ms; propagation 22 (24) ms | | Missed; p50 is 1.3 to 1.6 floors |
| T2, Local with a tenth of the reads: capacity 25,000/s and 10 times etcd | 14,000 (14,000)/s | etcd: 1,000/s (none in its worst run) | 14 times etcd; the rate is missed |
| T2, full size | None. One phase each: p99 22 ms at 1,000/s, 51 ms at 12,000/s and 879 ms at 25,000/s, with no failed transaction | | Missed |
| T3, Wide: 6,000/s within capacity | 5,999/s; p50 14 (14) ms, p99 393 (615) ms; propagation 46 (53) ms; 45 million reads/s, none refused | | Missed; p50 is 1.7 floors |

```sh
fleet --mirrors 60 --seconds 25 --warm-up-seconds 60                                                   # T1, Local
fleet --mirrors 60 --read-rate 15000 --seconds 10 --warm-up-seconds 60 --rate 10000,12000,14000,16000,20000,25000  # T2, Local
fleet --mirrors 60 --read-rate 15000 --seconds 10 --warm-up-seconds 60 --rate 1000,750,1000,1250,1500,2000,6000 --target etcd
fleet --mirrors 60 --passive-mirrors 2 --records 20000000 --seconds 30 --warm-up-seconds 45 --rate 6000,6000,6000,1000,3000,12000,18000,25000
fleet --mirrors 300 --seconds 20 --warm-up-seconds 75 --rate 6000,6000,6000,3000,1000                  # T3
```

| Local, with a tenth of the reads | Separate machines |
|---|---|
| ![p99 against load on one machine](images/local-latency.svg) | ![p99 against load on separate machines](images/distributed-latency.svg) |

- **Locally the limit is CPU scheduling.** Under T1 the mirrors take 20 of the 32 vCPUs and the store 7. A commit needs about six
  thread wake-ups, and on such a machine each waited 0.25 to 0.6 ms on average for a processor.
- **On separate machines the limit is hot keys.** A key takes one read-modify-write for each commit latency, and the
  workload puts 50 a second on its hottest keys. They queue once a commit takes 10 ms, and saturate at 20 ms.
  So a few more milliseconds of round trip multiply the p99.
- **Above capacity, excess transactions are refused.** Offered 25,000/s, Local commits 22,900 (22,300)/s. If the mirrors
  themselves are out of CPU, throughput can still collapse: two mirrors that were offered 45,000/s committed 7,200/s, in one run.

[latency-breakdown.md](latency-breakdown.md) and [core-loop.md](core-loop.md) compare a commit's latency and the leader's CPU time with their bounds.

### Reads and memory

`reads --records 20000000 --threads 1,8 --seconds 0.7 --repeats 1 --jvm-option=-Xmx14g --jvm-option=-Xmn256m`, through the public API,
on three Small machines. A ratio is the median of the three machines' own ratios.

| T4 | Mirror | Peer | Verdict |
|---|---|---|---|
| Raw point read, uniform: 1.5 times as fast | 0.94 (1.38) µs | `ConcurrentHashMap`: 1.05 (1.64) µs | Missed: 1.19 (0.97) times |
| Lookup of 10 rows: 3 times as fast | 3.7 (4.4) µs | Skip-list index: 24.9 (27.3) µs | Met: 6.3 (3.8) times |
| The same: 2 times as fast | | CQEngine: 7.3 (8.1) µs | Missed: 1.99 (1.64) times |
| Linear in threads | 1.05 (1.25) µs a read on 8 threads | | Met |
| Point-read p99 under T1: 10 µs | 1.8 µs Local, 2.4 µs at full size | | Met |
| Skewed point read | 0.58 (0.87) µs | `ConcurrentHashMap`: 0.53 (1.17) µs | |
| Typed point read; typed lookup | 1.9 (2.1) µs; 11.1 (11.8) µs | | |

A point read has two dependent cache misses, a bound of about 0.74 µs, and a lookup's bound is 2.2 µs. Unlike a map, a read also copies
the value and reads the clock twice. In version 0.1.0 it took 0.92 µs at 2 million rows, 1.09 µs at 20 million and 1.08 µs at 50 million,
the largest size measured. [fleet-reads.md](fleet-reads.md) has the attempts to shorten it.

| T5, passive mirrors of the first full-size run | Measured | Verdict |
|---|---|---|
| Resident memory: 1.6 times the raw data | 4,558 (4,562) MB, 1.54 times | Met |
| Flat under churn | It grew by 96 MB, to 1.57 times, over all eight phases | Not established |
| During a reload: 2 times | At most 4.8 GB, 1.6 times, in the T7 runs | Met |
| Following 6,000/s: 0.15 core | 0.093 (0.093) | Met |

A row with its index entry takes 213 bytes, against 241 in a `ConcurrentHashMap` without an index, 325 with a skip-list
index and 413 in CQEngine. Freed memory is reused, but scattered deletes return none to the system.

### Failover and reloads

| Target | Measured | Verdict |
|---|---|---|
| T6, leader killed: commits resume in 0.5 s | 362 (409) ms | Met |
| T6, paused: 1 s | 615 (657) ms | Met |
| T6, cut off: 1 s | 637 (804) ms, with all links through proxies | Met |
| T6, follower killed: p99 at most doubles | At most 1.07 times that of the interval before, which followed a leader change | Met |
| T6 at 25,000/s, full size, power loss of the leader: 0.5 s | Longest gaps of 596 and 648 ms in two runs. Hot keys were saturated, and 22,600 and 19,900/s committed | Missed |
| T6: no reload and no refused read | None in any of these runs | Met |
| T7, from the cache directory: 6 s, no snapshot | 2.4 s, no snapshot bytes; one run | Met |
| T7, cold, with about a million commits to replay: 10 s | 11.5 (11.6) s | Missed |
| T7, cold after a compaction: 10 s | 9.95 (13.0) s in version 0.1.0 | Met in two of three |
| T7, after a ten-minute pause and 3.96 million revisions | 6.8 s in version 0.1.0; one run, not limited to 8 cores | |
| T8, 60 cold mirrors with peers: 60 s, 4 copies from the store | 50 and 41 s in two runs; 1.0 copy | Met |
| T8, without peers: 1.3 times bytes over budget | 147 s, 1.36 times, in one run of version 0.1.0. This version takes 130 to 147 s without load | Missed |
| T8: no election, no snapshot bytes from the leader | None | Met |
| T8: commit p99 at most twice T1's | 219 and 1,592 ms during the two runs with peers | Missed |

```sh
failover --mirrors 4 --read-rate 15000 --seconds 24 --warm-up-seconds 40 --fault kill-leader,kill-follower  # also pause-leader, cut-off-leader
failover --mirrors 60 --records 20000000 --seconds 45 --warm-up-seconds 40 --fault external --rate 25000
reload --records 20000000 --mode cold --mirrors 1 --read-rate 10000 --seconds 12   # T7; also --mode cache, --compact-first
reload --records 20000000 --mode paused --mirrors 2 --read-rate 10000 --pause-seconds 600 --seconds 700
reload --records 20000000 --mode cold --mirrors 10 --reloading-mirrors 60 --warm-up-seconds 25 --seconds 75 --peers 8000  # T8
```

T6 ran on Small at 6,000/s unless stated; a silent leader costs at least the 450 ms election timeout. In T7 the mirror had 8 vCPUs.
It spends 3 to 6 s on chunks, against a bound of 3.1 s, and 3 to 5 s replaying on one thread
([details](reload-storm.md)). T8 ran at full size, where the hot keys are close to saturation even without reloads.

### Hot entries and bulk jobs

These ran on separate machines with 60 mirrors and 1 million records.

| Target | Measured | Verdict |
|---|---|---|
| T9, read-modify-write: 60% of 1 / latency | 101 (101) a second of 513 offered; 86% (83%) of 1 / the median of uncontended transactions | Met |
| T9, at ten times that load: 90% of the peak | Not run at this size. Version 0.1.0 kept all of it with 12 mirrors on one machine | |
| T9: 2.5 attempts a commit; no starved mirror | 2.0, refused transactions aside; the least served mirror got 44% (41%) of the mean of 14 commits | Met |
| T9, guarded writes: 6,000/s without retries | 6,014 (5,973)/s, 1.0 attempts | Met |
| T9: unrelated p99 at most 1.5 times | 45 (50) ms under overload and 87 (105) ms beside guarded writes, against 30 ms in another run | Missed for guarded writes |
| T10: 200,000 rows/s at a transaction p99 of 20 ms | 37,900 (26,700) rows/s at 84 (94) ms; no stale mirror | Missed |

```sh
hot  --mirrors 60 --seconds 8  --warm-up-seconds 40 --cases saturated,guarded,overload
bulk --mirrors 60 --seconds 15 --warm-up-seconds 40 --cases none,load,load,load
```

Every mirror applies a bulk row in 4.5 to 8 µs on one thread, and a job may use half of that thread, a bound of 60,000 to 110,000 rows/s.
One node with two mirrors reaches 83,000 to 101,000 rows/s at a p99 of 10 to 16 ms ([details](bulk-pacing.md)).

The single runs of T9, in which [`bench hot` offered less than intended](benchmark-method.md#runs-that-measured-something-else):

| Version | Case | Commit | Runs or phases |
|---|---|---|---|
| 0.1.0 | T9, commits a second | 118706f | Saturated 215 / 520 / 373; overloaded 351 / 578 / 381 |
| 0.2.0 | T9, commits a second under overload | 547f780 | 101 / 101 / 111, at uncontended medians of 8.7 / 8.2 / 7.8 ms |

### Sizing

The allowances that have changed since were 65 bytes a row in a mirror; the same and a heap of 1 to 4 GiB in a node; two checkpoints and 1 to 4 GiB of log on its disk; and 100 MB/s
of a follower for snapshots. A mirror was allowed 0.1 core to follow 6,000 commits a second, 0.2 for 25,000, and 0.3 for 150,000 reads a second.
