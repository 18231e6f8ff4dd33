# Sizing and the features at 20 million rows

## Problem

The sizing table of [the manual](../docs/performance.md#sizing) dated from before compression, partial mirrors and replicas, and estimated the bytes of a commit.
Leases, the guard of a bulk job and `readStale` had never run on a large store, and an expiry wave only on three cores.

## Conditions

Everything here ran at 9eaee297, on 7 vCPUs of a 32-vCPU AMD EPYC VM. Builds and fault tests used the other 25, at a load average of 45 to 245.
**Sizes and paired ratios are reliable. Times are about twice those of a quiet machine:** a node's engine took 10 µs for an imported row instead of 4.5,
and a point read of 0.5.0 took 1.6 µs where 0.3.0 had taken 0.8. The host withheld less than 0.1 of the 32 cores during the first four sections and the starts, 8 during the reads, and up to 2 during the rest.

## What each process uses

[`measure-sizing`](drivers/measure-sizing) `INSTALLATION DIRECTORY PORT 20000000 150`, one run: three voters, a replica, the mirrors of `bench fleet`, and three mirrors without load that have a heap of 128 MiB.
The load rises through the first minute, and ends during the third. Cells have the three minutes, with 2,080, 5,950 and 4,910 commits a second.

| Process | Cores | Resident, MB | Off-heap, MB | Bytes of a commit on its sockets, second minute |
|---|---|---|---|---|
| Full mirror | 0.16, 0.15, 0.12 | 2,594, 2,659, 2,676 | 2,340 to 2,407 | 326 received |
| With a cache directory; it wrote a snapshot in the first and third minute | 0.34, 0.16, 0.22 | 2,625, 2,677, 2,828 | 2,351 to 2,418 | 324 received, and as many written to its log |
| Partial mirror of `devices/0`: 500,000 rows | 0.062, 0.040, 0.023 | 324, 330, 330 | 106 | 14 received |
| Leader | 0.67, 0.83, 0.74 | 4,926, 5,014, 5,102 | 4,418 | 1,016 sent to three nodes, 517 received |
| Followers | 0.51-0.55, 0.56-0.59, 0.42-0.49 | 4,960 to 5,164 | 4,390, 4,424 | 335 received |
| Replica | 0.47, 0.38, 0.32 | 4,692, 4,834, 4,916 | 4,383 | 334 received |

- The checkpoint has 704 to 720 MB, and the cache's snapshot 1,055 MB. A node's directory had 2.2 GB during the load, and 1.0 GB after `compact` and three minutes.
- The one mirror under load had the default heap, and 4,910 MB resident. Its 150,000 reads a second took 0.54 and 0.58 core in the two phases.
- **That mirror did not sustain 6,000 transactions a second on these cores.** In the last 30 s it committed 5,300 a second, and 10,233 failed. The median attempt took 37 ms, at which the hot keys saturate. No answer was wrong, and no read was refused.
- A wrong guess: `write_bytes` of `/proc/PID/io` showed 75 KB for each commit. One node's count exceeded what the whole disk had written, so the driver no longer prints it. The kernel probably counts each large folio that a sync has cleaned.

## Leases

[`time-leases-and-guards`](drivers/time-leases-and-guards) on the same three voters, with jetcd and 128 calls in flight. Each of 100,000 leases has one key. Another client puts one key every 5 ms.
Without a step, its p99 was 15 ms. No call failed.

| Step | Result, one figure for each run | The other client's p99, ms |
|---|---|---|
| Grants a second, from a cold JVM | 3,666; 4,947; 3,378 | 71; 41; 76 |
| Leased puts a second | 6,060; 6,771; 5,117 | 59; 45; 63 |
| Renewals a second, each on a stream of its own | 7,385; 8,026; 7,726 | 52; 35; 47 |
| Revocations a second | 5,256 | 45 |
| They expire as they were renewed, over 12 s | The last key is gone 0.05 s after its time | 14 |
| They expire together, after a restart | All are gone in 2.4 s | 43 |
| One lease expires | 0.04; 0.07; 0.07 s after its time | 10 |
| 300,000 keys are attached to one lease, 100 in a transaction | 40,000; 51,000 keys a second | 351; 241 |
| That lease is revoked; it expires | 3.6 s; 4.1 s | 68; 51 |
| A lock passes among 16 clients, 1,599 times | p50 10 ms, p99 31 ms | 25 |
| `etcdctl get`, `lease grant` and `lock`, with the start of the process | 44, 45 and 68 ms | |

| The other client's longest put, s | No lease | 100,000 leases |
|---|---|---|
| The leader is killed | 0.22 | 0.38 |
| All nodes restart | 52 | 34 |

The first restart probably replayed a longer log. After the second, the first key was deleted a whole TTL after the nodes had returned, although its lease was by then nearly twice as old as that.
A new leader creates all timers on its core loop, which may explain the 0.16 s; one pair does not show it.

## The guard of a bulk job, and `readStale`

The same driver. Variants alternate in one JVM; its first round warms up and is left out.

| | Without | With |
|---|---|---|
| `BulkWriter` replaces 500,000 rows of 150 bytes under `requireValue`, thousand rows a second | 201; 232; 226 | 214; 208; 254 |
| A point read, with `readStale` instead of `read`, µs | 1.48; 1.29; 1.25 | 1.50; 1.16; 1.43 |
| The same after all nodes have stopped | Refused | 1.54; 1.70; 1.51 |

Neither cost shows above the noise.

## Expiry

`bench bulk --endpoints ... --records 20000000 --mirrors 2 --rate 1000 --read-rate 15000 --warm-up-seconds 40 --cases NONE,STEADY_EXPIRY,EXPIRY_WAVE --seconds 70`, one run on those voters. No transaction failed.

| Case | Deleted rows a second | Transaction p50, ms | p99 during the job, ms | |
|---|---|---|---|---|
| No job | | 2.7 | 7.3 | |
| Rows that live for a second | 1,172 | 2.5 | 6.8 | The p99 from a row's time to its deletion is 226 ms; the aim is 1 s |
| A million rows in two indexes are due together | 21,900, for 46 s | 4.8 | 26 | The aim is 30 s at twice the p99: **missed** |

The wave is paced as a [bulk job](background-rate.md) is, and three nodes and two mirrors applied each delete on the same seven cores. A faster pace would meet one half of the aim at the cost of the other, so it was not changed.
The phase's last six seconds, long after the wave, had a p99 of up to 1.2 s. Two nodes were writing a checkpoint, and every stage was slow, the sync included; the cause was not established.

## Reads (T4)

[`compare-reads`](drivers/compare-reads) `ENDPOINT 20000000 BASELINE paired` runs 0.5.0 and this release in one JVM, in 101 alternating slices. This release compresses at that size, and holds a row in 115 bytes instead of 212.
`trials` alternates three JVMs of each. The host withheld so much during those that they compare nothing.

| Operation | Paired, CPU µs: 0.5.0 | Now | Median speed ratio | Trials, µs: 0.5.0 | Now |
|---|---|---|---|---|---|
| Point read | 1.62 | 1.75 | 0.94 | 3.1; 2.9; 1.6 | 2.2; 2.4; 1.9 |
| Of Zipf-distributed keys | 1.26 | 1.44 | 0.88 | 1.4; 2.0; 1.1 | 1.9; 2.5; 1.3 |
| Of an absent key | 0.92 | 0.85 | 1.06 | 1.0; 0.9; 0.8 | 0.9; 1.2; 0.9 |
| Into a record | 1.89 | 2.11 | 0.91 | 1.9; 2.6; 2.2 | 1.9; 2.6; 2.0 |
| Lookup of 10 | 6.4 | 7.1 | 0.92 | 15.1; 9.9; 8.4 | 11.6; 9.2; 8.1 |
| Into records | 8.0 | 8.6 | 0.91 | 13.5; 12.8; 10.0 | 8.8; 9.2; 14.0 |
| Permission check | 14.2 | 15.0 | 0.92 | 22; 21; 21 | 22; 17; 34 |
| `getAll` of 16 | 6.7 | 7.5 | 0.89 | 12.9; 7.7; 7.5 | 11.7; 10.2; 13.0 |
| Count of an index entry | 2.6 | 2.4 | 1.05 | 4.4; 2.7; 3.6 | 3.7; 3.3; 2.8 |
| Scan of 100 | 24 | 30 | 0.80 | 46; 40; 47 | 53; 53; 42 |

**T4 is missed by 6 to 14%;** scans, which may take 1.5 times as long, meet it. We had hoped that rows of half the size would win the decoding back in cache misses at this size. They do not: the ratios are no better than those of a million rows.
The two operations that decode no value are faster than in 0.5.0, so decoding is the whole difference.

## One mirror's start (T7, T15) and its memory (T5)

[`time-full-and-partial-starts`](drivers/time-full-and-partial-starts) on two cores, with a heap of 128 MiB, from the launch of the JVM. The store was idle and had just written a checkpoint.

| Mirror | Until serving, s | CPU s | Resident, MB |
|---|---|---|---|
| Full, cold | 25.2; 30.1; 28.6 | 49; 59; 56 | 2,610; 2,607; 2,603 |
| Full, from its cache directory | 9.6; 10.9; 11.6 | 19; 21; 23 | 2,487; 2,487; 2,486 |
| 2.5% of the rows, cold | 3.4; 3.1; 3.4 | 6.6; 6.2; 6.5 | |
| The same from its cache directory | 2.9; 2.7; 2.7 | 5.4; 5.1; 5.2 | |

Every start kept both cores about 95% busy or more, so none waits for a node or a disk. Earlier runs needed half of these CPU times, and 0.5.0 was not alternated with these.
T5 is met after a load, at 0.88 times the raw data. It reaches its limit of 0.9 after three minutes of updates, and 0.96 while the mirror writes its cache's snapshot.
With 20 million rows of UUIDs and tokens, 4,306 MB, [`time-mirror-start`](drivers/time-mirror-start) showed 3,982 MB after a cold start, and 4,006 and 4,021 MB after two from the cache directory. That is 0.93 against a limit of 1.05.

Under churn, `bench memory --replacements 1500000 --rate 30000 --settle-seconds 70` had a mirror at 445 MB outside the heap, the uncompressed size: it had started on an empty store, and passed 256 MiB only near the end of the load.
It fell to 406 MB, and to 43 MB after the deletion. With the default heap of this large machine, it had 900 MB more resident. The hour of churn of [0.3.0](targets.md#reads-and-memory) was not repeated,
nor was the comparison with `ConcurrentHashMap` and CQEngine.

## An import (T17)

[`time-import`](drivers/time-import) `PORT 3 20000000` took 352 s, in one run. Each node's engine took 10 µs a row and ran for 70 to 75% of the time, on seven cores for three nodes and the command, which used 221 CPU s.
That says nothing new about the [97 s on 32 quiet cores](first-bulk-job.md#an-import), so it was not repeated.

## The barrier

`bench barrier --mirrors 8 --records 100000 --rate 1000 --read-rate 1000 --warm-up-seconds 25 --seconds 15` was too large for these cores: thirteen JVMs saturated them, and the mirrors' compilers and collectors alone took two.
No barrier failed, and no answer was wrong.

| Run | Barrier p99, s | Propagation p99, s | Failed transactions | Refused reads |
|---|---|---|---|---|
| Three without a fault | 1.2; 2.7; 1.1 | 0.4; 0.9; 1.0 | 3,724; 5,573; 7,448 | 0; 702; 0 |
| `--suspend-mirror`, after 15 s of warm-up | 1.5, and at most 3.2 | 1.0 | 6,855 | 0 |

We then ran it with `--mirrors 3 --rate 300`. A commit still took so long that the hot keys saturated, with a transaction p99 above 6 s in every run. These JVMs were under a minute old; the warm voters above had a p99 of 7 ms at 1,000 a second.
The runs were not profiled, so compilation as the cause is a guess. No barrier failed, and no read was refused.

| Run | Barrier p99, ms | Propagation p99, ms | Failed transactions |
|---|---|---|---|
| Three without a fault | 204; 153; 190 | 78; 62; 99 | 46; 0; 6 |
| `--suspend-mirror` | 1,783, and at most 1,976 | 52 | 13 |

## Two more regions (T16)

[`measure-regions`](drivers/measure-regions) `INSTALLATION PORT MODE 3 --mirrors 3 --records 100000 --rate 300 --read-rate 1000`. The two replicas, their mirrors and the proxies shared the home's seven cores, and overloaded them.

| Mode | Home p50 and p99, ms | Bare echo's p99, ms | Received by the regions at 70 and 150 ms, MB/s | Greatest staleness, ms | Refused reads |
|---|---|---|---|---|---|
| `none`, before and after `replicas` | 7.3, 50; 14, 90 | 5.7; 8.4 | | | 0 |
| `replicas` | 32, 2,196 | 19 | 0.15, 0.15 | 482 | 0 |
| `paused`, before and after the pause | 25, 2,624 | 17 | 0.26, 0.12; then 0.43, 0.44 | 556; then 1,733 | 0 |

With `replicas` the stream crosses once. Before the pause of the third run, two mirrors of the nearer region were on voters. The home's p99 compares nothing, because the echo's own rose two to three times; that limit needs separate machines.

## The targets that remain missed

| Target | Best measured | Bound | What remains | What was tried |
|---|---|---|---|---|
| T4: compressed reads as fast as those of 0.5.0 | 6 to 14% slower | Copying a value takes 18 ns | Decoding takes 45 ns, and cannot start before the row has arrived | [Four decoders and prefetches](value-compression.md#reading), and two other codecs |
| T7: 4 s on two cores, so 8 CPU s | 5.6 s and 9.8 CPU s | About 5.6 CPU s for the JVM's start and for clearing pages, which have 57% of a profile | Parsing and copying rows 19%, the hash table 8% | [Coded snapshots, allocation in runs, CRC32C](value-compression.md#restarting). A file of finished blocks was rejected by its size. |
| T15: 0.01 core | 0.021; 0.023 here, and 0.012 in the loop on an idle store | [0.0015](wide-fleet.md#the-bound), for 30 wake-ups a second with warm caches | 50 wake-ups of 400 µs each, in cold code | [Coalescing for 50 ms, fewer probes, and merged ticks](wide-fleet.md#changes) |
| T15: serving in 1.5 s | 2.1 s cold; 1.3 to 1.6 s from the cache directory | 1.0 s for an empty keyspace: class loading and linking | Loading rows in code that is not compiled yet, and replaying the log afterward | [A later warm-up, earlier linking, an AOT cache](partial-mirrors.md#after-the-work-on-wake-ups-and-on-the-start) |
| T16: a home p99 of 1.1 times | 1.46 times, in one pair whose bare echo doubled too | The leader sends each batch to six nodes instead of four. That is 15% of its [core loop](peak-rate.md#the-serial-resources) today, so by calculation less than 1 µs more for a commit, and no commit waits for a replica. | Not known: on one machine the regions' processes take the home's cores | [That pair](replicas.md#two-more-regions-t16), and the overloaded one above |
| T17: an import of 20 million rows in 60 s | 97 s on 32 cores | 40 s, at the engine's roofline of 2.0 µs a row | One thread edits the row tree and the index trees, at 4.5 µs a row | [A second thread in the command, fewer checkpoints](first-bulk-job.md#an-import), [lockstep searches](apply-cost.md#bulk-insertion-of-random-keys) |
