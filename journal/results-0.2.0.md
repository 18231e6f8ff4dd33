# Results of 0.2.0

Revmirror has ten performance targets, T1 to T10. It meets those for memory and for failover at 6,000 transactions a second, and has
14 times the capacity of etcd. It **misses those for transaction latency, absolute capacity, point reads, cold starts and bulk throughput**.
No run had a wrong answer. The runs used the last commits before this version; [the journal](final-measurements.md) names them.
[Benchmarks](../docs/benchmarks.md) defines the workloads and fields. Commands below follow `bin/revmirror bench`.

Figures are the median of three runs or phases, with the worst in parentheses, unless marked otherwise.
"Failed" means that over 1% of transactions were refused or timed out. Capacity is the highest rate with a
transaction p99 of at most 20 ms, a propagation p99 of at most 100 ms and no refused read.

| Set-up | Hardware (AMD EPYC VMs, JDK 25) | Data | Floor of a commit |
|---|---|---|---|
| Local | One 32-vCPU VM: 5 nodes, 60 mirrors | 1 million records | 0.7-0.8 ms |
| Full size | 5 nodes of 8 vCPUs, 60 mirrors on 30 VMs of 8 vCPUs, TLS | 20 million records, 2,957 MB, compressible 4.1 times | about 8 ms |
| Wide | The same VMs with 300 mirrors, TLS | 1 million records | about 8 ms |
| Small | One 8-vCPU VM with all processes | as stated | |

The floor is 2.5 round trips and one sync; Revmirror needs two round trips. The separate VMs shared hosts and were joined by tunnels.
A round trip took about 3 ms when idle, and up to 8 ms under load or on a busy host.

## Transactions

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

The journal breaks [a commit's latency](latency-breakdown.md) and [the leader's CPU](core-loop.md) down against their
bounds, with the designs that were tried.

## Reads and memory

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
the largest size measured. [The journal](fleet-reads.md) has the attempts to shorten it.

| T5, passive mirrors of the first full-size run | Measured | Verdict |
|---|---|---|
| Resident memory: 1.6 times the raw data | 4,558 (4,562) MB, 1.54 times | Met |
| Flat under churn | It grew by 96 MB, to 1.57 times, over all eight phases | Not established |
| During a reload: 2 times | At most 4.8 GB, 1.6 times, in the T7 runs | Met |
| Following 6,000/s: 0.15 core | 0.093 (0.093) | Met |

A row with its index entry takes 213 bytes, against 241 in a `ConcurrentHashMap` without an index, 325 with a skip-list
index and 413 in CQEngine. Freed memory is reused, but scattered deletes return none to the system.

## Failover and reloads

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

## Hot entries and bulk jobs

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

## Other operations

These figures are from version 0.1.0, one run each on Small. `operations` times every public call on nine data shapes; these are some of its results, in µs.

| Shape | Mirror get | Lookup of 10 | Fresh get | Put | `StoreClient` get | Bulk rows/s |
|---|---|---|---|---|---|---|
| Ascending keys | 1.3 | 4.4 | 1,690 | 4,330 | 1,178 | 55,400 |
| Long common prefixes | 1.5 | 16.1 | 1,409 | 3,345 | 855 | 13,800 |
| Random binary keys | 1.1 | 4.5 | 1,202 | 3,395 | 1,420 | 52,100 |
| One entry of a million rows | 0.8 | 2.3 | 1,059 | 3,416 | 796 | 71,600 |
| 1 MiB values | 6,004 | 42,527 | 4,770 | 45,024 | 2,150 | 17 |

The gets of 1 MiB are mostly page faults of a growing heap; with a pretouched heap one takes 127 µs.

With three nodes, `import` of 20 million JSON lines (2.9 GB, no index) took 93 s, an index build over them 135 s, and `export` 42 s.

The [etcd API](../docs/etcd-api.md) beside etcd 3.5.16, five nodes each, one run on each of three Small machines, with
`fleet --target etcd --mirrors 2 --records 50000 --read-rate 1000 --rate 1000,3000 --seconds 6 --warm-up-seconds 35`:

| | p50 at 1,000/s | p99 at 1,000/s | Committed of 3,000/s |
|---|---|---|---|
| Revmirror | 4.7 (4.7) ms | 20 (25) ms | 2,159 (1,937) |
| etcd | 9.7 (11.9) ms | 51 (93) ms | 1,222 (877) |

## Sizing

These are allowances derived from the runs above. The bytes of a commit are estimated, not measured.

| Resource | Allow |
|---|---|
| Mirror memory | The raw data plus 65 bytes a row with one index, outside the heap |
| Node memory | The same, plus a heap of 1 to 4 GiB |
| Node disk | Two checkpoints, each about a quarter of this raw data, plus 1 to 4 GiB of log |
| Mirror CPU | 0.1 core to follow 6,000 commits/s, 0.2 for 25,000, and 0.3 core for 150,000 reads/s |
| Node CPU | 8 cores; under load one of them polls |
| Follower bandwidth | About 300 bytes a commit for each of its mirrors: 30 MB/s for 15 mirrors at 6,600 commits/s, plus 100 MB/s for snapshots |
| Hottest key or entry | Half a read-modify-write for each commit latency; use guards or increments above that |

**An estimate for 3,000 mirrors**, not measured: the stream would total 6 GB/s. If compression divides that by three, each of
four followers sends 500 MB/s in about 45,000 socket writes a second. That needs a 10 Gbit/s link, and at 50 µs a write over half
of its four client loops. Losing a follower or running a bulk job would exceed it. Learners can take mirrors, but the leader sends every
batch to each of them from its core loop. That size therefore needs a relay tier, which does not exist.
