# Pacing bulk jobs

## Problem

T10 asks for 200,000 rows a second beside 6,000 transactions a second at a p99 of 20 ms, with no stale mirror. Fair admission
(ad2439c) only decides who is validated first. A transaction still waits until the leader, a follower and its own mirror have applied every bulk row
before it. Once that takes 20 ms, the keys with 50 transactions a second cannot keep up, and transactions are refused.

**T10's rate and p99 are both missed.** Mirrors stay fresh and transactions are no longer refused, except behind limit-size commits or on a saturated machine.

## Roofline

The limit is the leader's core loop, not bandwidth. On the shared 32-vCPU machine, a row with one index cost about 2.5 µs to validate
and 9 µs to apply, and a transaction about 14 µs without its networking. That allows about 80,000 rows a second on a full loop.
In a real run the loop was already 78% busy at 20,000 rows a second, and a nearly full loop has no low p99. Reaching T10 needs a
several times cheaper apply, or one that runs on several threads.

## Mechanisms, in a model

The production server and client ran in the simulator with added costs, through a driver that was not kept: 24 mirrors, 1,000 uncontended transactions a second, a 1.4 ms round trip,
1.5 µs to validate and 4 µs to apply a row. One seed each. Cells are thousands of rows a second and transaction p99 in ms.

| Cumulative change | Leader is the limit | Mirrors 3x slower | 80 MB/s links | Round trip 1.2-4 ms |
|---|---|---|---|---|
| No pacing | 160, 38 | 168, infinite | 55, 1,539 | 128, 34 |
| Rate follows the mirrors' lag (2206306, 60279c2) | 151, 28 | 75, 319 | 39, 42 | 132, 34 |
| Two commits in flight (9349d7a) | 127, 14 | 71, 340 | 48, 41 | 104, 18 |
| A mirror that is 70% busy lags (7f3c16d, 07453f3) | 128, 14 | 55, 14 | 30, 29 | 104, 18 |
| One commit in flight (de43be7) | 82, 11 | 55, 14 | 32, 31 | 62, 16 |

## Real processes

`bench bulk --mirrors 60 --read-rate 15000` on an otherwise idle 32-vCPU machine, three alternating runs, with only the first mechanism:

| Case | Unpaced: rows a second, p50, p99 | Paced |
|---|---|---|
| `load` | 900-21,300, 139-4,383 ms, infinite | 7,900-8,700, 23-28 ms, 0.7-1.4 s |
| `large_commits` | 8,500-25,700, 655-905 ms, infinite | 11,900-13,200, 298-358 ms, 4.5 s to infinite |
| `slow_mirror`, as the first phase | 3,000-16,000, 166-216 ms, infinite | 6,500-7,600, 31-406 ms, 3 s to infinite |

No read was refused, no mirror reloaded and no answer was wrong in either version. The mirrors took 22 cores, so the machine was saturated.
The pacer sat near its floor. A defect found afterward may have contributed: one late report alone in its round counted as a whole fleet that lags (fixed in 7f3c16d).

The following used 8 mirrors and 6,000 transactions a second on a shared machine with a load average of 20 to 30. Each is one run of two or three `load` phases.
With no job, p99 was 12 to 14 ms.

| Variant | Rows a second | p50, ms | p99, ms |
|---|---|---|---|
| Two commits in flight | 19,600-20,700 | 14-15 | 158-236 |
| and 24 KiB instead of 64 KiB commits | 17,900-23,600 | 17-22 | 202-640 |
| and large requests yield to a backlog of small ones | 16,300-25,700 | 18-20 | 151-404 |
| and one commit in flight | 22,800-26,100 | 10-11 | 27-37 |
| Chosen (ea6d3e7): 64 KiB, one in flight, then a gap as long as the commit took | 23,000-25,500 | 10-12 | 45-62 |

Two guesses were wrong: that commit size set the latency, and that small requests were starved. What matters is whether the core loop is ever idle,
because a transaction passes through it several times. The gap by itself, run side by side with 3 mirrors and 3,000 transactions a second, lowered p99 from
113-377 ms to 31-71 ms and the rate by 30%. Commits stay at 64 KiB because a job commits once for each round trip, so smaller ones would make it very slow on a real network.
Without concurrent small requests there is no cap and no gap.

## The other jobs

Single runs with 2 mirrors on the shared machine, before the gap was added. None had a refused read, a reload or a wrong answer.

| Job, transactions a second | Rows a second | Transaction p99 |
|---|---|---|
| Backfill of 4 million rows, 1,024 a step; 1,000 | 87,000 | 784 ms |
| Backfill of 1 million rows, 384 a step; 1,000 | 101,000 | 22 ms |
| Delete, 770 rows a commit; 1,000 | 46,000 | infinite |
| Delete, 312 rows a commit; 1,000 | 41,000 | 98 ms |
| Commits close to 2 MiB; 1,000 | 16,000 | infinite, with a propagation p99 of 267 ms |

A limit-size commit is validated and applied in one piece, and no pacing shortens that stall.

Over five phases of `churn`, 250 s and 10 million writes, a node's directory levelled off at 1,067 MB. The largest node's resident memory went 1,715, 1,868, 1,902, 1,912 and 1,916 MB.
The largest mirror process grew from 249 to 261 MB; whether that is the product or the benchmark's recording was not established. A following phase with a mirror
suspended nine tenths of the time, and 100,000 new rows, added 60 to 100 MB to each node.

A backfill of 20 million rows was not run here.

## Index builds that crawled

The [audit](audit.md) saw builds of 50,000 rows take over 90 s, and two guesses at the cause had not helped. This time the leader
logged every large operation, in two runs of `bin/fault-test --seed 369 --faults 60` on 8 cores at commit 9392316.

| Build | Seconds | Steps | Other large commits meanwhile | Median gap between steps | Operations at the floor rate |
|---|---|---|---|---|---|
| 67,000 rows | 14.4 | 190 | 28 | 65 ms | 86% |
| 50,000 rows | 10.0 | 142 | 7 | 65 ms | 94% |
| 56,000 rows | 35.3 | 157 | 1,039 | 129 ms | 36% |
| 30,000 rows | 30.7 | 83 | 627 | 424 ms | 59% |

A step took 1 to 2 ms, so neither the leader nor the commit latency was the limit. Three things multiplied:

1. On a saturated machine mirrors lag whatever the job does, so the pacer sat at its floor of 1 MiB/s.
2. A step was charged 64 KiB, although it sends only index members. That is the 65 ms.
3. The build was one client among all bulk writers, and got an eighth of the turns. A writer's turn added 312 rows, often ahead
   of the cursor, and the build's turn indexed 384. With two writers, a build need never end.

A step now costs 64 bytes a row, less than any write, and a build gets as many bytes as all large commits together. The floor is
2 MiB/s. `IndexBackfillTest` has the case, which fails on the old scheduler. With the same seed at 692bb96, which also has other changes, 16 builds of up to 114,000 rows
took 0.2 to 4.3 s. The one that ran at the floor indexed 28,000 rows a second. No bulk job ended with an unknown outcome, against 10 and 11 before.
Seed 382 then passed with 5 s outside its faults.

Rejected by reasoning: a floor in proportion to the transactions' bytes would double the load of mirrors that already lag, and a floor
of 4 MiB/s is more than a follower with 75 mirrors can send to each.

## One window instead of the cap and the gap

The cap of one commit in flight, the gap after it, their expiry and the yielding to small requests all kept the core loop idle.
Once [applying and parsing had left that loop](core-loop.md), they only tied a job to one commit for each two commit latencies.
They are replaced by `BulkWindow`: 512 KiB between acceptance and publication on the leader, with no timer. The pacer is the only controller.

What a transaction now waits for is its own mirror's loop, which also applies the bulk rows. These are 6 s phases of `bench bulk --mirrors 2 --read-rate 1000`
against one node, all on 8 cores of a shared machine, with the settings switched between the phases of two runs. The rows are overwrites
that change their index entry. Cells are thousands of rows a second and transaction p99 in ms; with no job p99 was 6 ms.

| A mirror lags at: busy, queueing | Commit size | Phases |
|---|---|---|
| 70%, 6 ms (before) | 64 KiB | 110, 36; 81, 53; 119, 47 (the first two include inserts) |
| 70%, 2 ms | 64 KiB | 133, 20 |
| 70%, 2 ms | 24 KiB | 130, 17 |
| 60%, 6 ms | 64 KiB | 96, 42; 113, 16 |
| 60%, 4 ms | 64 KiB | 99, 55; 106, 28 |
| **50%, 6 ms (chosen)** | 64 KiB | 101, 10; 84, 14; 83, 16 |
| 50%, 2 ms | 24 KiB | 93, 9 |
| 50%, 2 ms, and one late report is enough | 24 KiB | 79, 8 |
| 35%, 2 ms | 24 KiB | 52, 9 |

A target of 2 ms is better on loopback, but is below the jitter of the test VMs' network, where it would pin every job at the floor.
For the same reason lag counts from a batch's commit. Counting from its proposal (70b8d23, and the first run above) was taken back.

With three nodes the 8 cores were saturated: inserts ran at 56,000 to 76,000 rows a second with a p99 of 232 to 595 ms, at the old 70%.
Checkpoints then took half a core on each node.

One phase each of the other jobs, at 55%:

| Job | Rows a second | Transaction p99 |
|---|---|---|
| Backfill | 201,000 | 18 ms |
| Delete | 98,000 | 12 ms |
| Commits close to 2 MiB | 69,000 | 58 ms; propagation, which includes a mirror's applying of the commit, 45 ms |

**T10's rate is still missed.** Every replica applies a bulk row in 4.5 µs (an overwrite) to 8 µs (a random insert) on one thread, and
200,000 rows a second in half of a mirror's loop needs 2.5 µs. The next step is to edit the row tree and the index trees on separate threads.

## The runs of 0.1.0 and 0.2.0

| Version | Case | Commit | Runs or phases |
|---|---|---|---|
| 0.1.0 | T10, rows a second | 118706f | 34,682 / 40,549 / 34,789, before the minimum rate for large operations |
| 0.1.0 | Import, index build, export | 2e3ceee | 93, 135 and 42 s, before backfill steps were pipelined |
| 0.2.0 | T10, rows a second | 547f780 | 37,907 / 38,416 / 26,702, with 60 mirrors on 12 VMs, while fault tests ran on other VMs |

The import was of 20 million JSON lines (2.9 GB, no index) into three nodes on one 8-vCPU VM; the index build and the export covered those rows.
