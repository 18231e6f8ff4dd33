# Heavy clients on separate machines

## Problem

[flow-control.md](flow-control.md) measured T12, T9, T10 and overload on one overloaded machine, which could not tell the store's faults from its own.

## Conditions

16 VMs of 8 vCPUs (AMD EPYC): five nodes with TLS, ten with six mirrors each, and one for the coordinator and the heavy client. Traffic crosses tunnels that use
the VMs' cores, with an idle round trip of 2 to 2.6 ms and about 215 MB/s for each VM. Hosts had bursts of CPU steal of up to 2.9 cores, and the healthy p99 ranged from 19 to 41 ms.
**Each cell is one phase of 5 to 8 s**, and versions did not alternate. Every command also has
`--mirrors 60 --records 300000 --read-rate 5000`, a warm-up of 15 to 60 s, and the options for [separate machines](../docs/benchmarks.md). That is less data and read load than T1's.

## T12

`bench heavy --rate 6000 --seconds 5 --threads 16,256`. Cells are the other clients' p99 in ms, with 16 and 256 threads. "Before" precedes the changes below, and "after" is ca700b5b.

| Case | 0.2.0 | Before | After |
|---|---|---|---|
| Control | 27 | 19 | 27 at the start, 20 at the end |
| `resolves` | | 30, 29 | 24, 26 |
| `sessions` | | 45, 31 | 21, 26 |
| `contended_counter` | | 35, 39 | 44 (echo p99 18), 17 |
| `small_commits` | | 56, 53 | 48, 37 |
| `slow_body` | 336, 374 | | 184, 44 |
| `large_read_set` | | | 30, 19 |
| `many_ranges` | 27, 25 | | 20, 20 |
| `many_guards` | | 86, 57 | 22, 33 |
| `large_find` | | | 25, 20 |
| `store_scans` | | | 21, 22 |
| `store_counts` | | | 20, 24 |
| `fresh_reads` | | | 18, 18 |
| `etcd_delete_range` | 9,701 and 18,407 failures, an election | | 29, 51 |
| `etcd_range` | | | 43, 53 |
| `etcd_sorted_range` | | | 18, 20 |
| `etcd_comparisons` | | | 20, 44 |
| `index_builds` | | 171 with 16 | 45, 35 |
| `rejected_wide_delete` | | 51, 524 | 16, 367 |
| `wide_delete` | | 126, 274 and a leader change | 64, 95 |
| `many_rows` | | 143, 110 | 89, 67 |
| `large_increment` | 15,899 and 7,395 failures | 64, 71 | 46, 41 |
| `large_arrays` | | 110, 78 | 62, 51 |
| `large_values` | | 211, 287 | 115, 119 |
| `etcd_stalled_watches` | | | 113, 100 |

The 48 phases "after" had no leader change, failed transaction or refused read of another client, and no wrong answer. **The p99 ratio is missed** in 14 of the 24 cases, against the control of 20 ms.
Nothing was changed for `large_values` but the order of streaming and recording, so most of its difference is probably noise. `wide_delete` also changed:
its threads restored their rows through `BulkWriter`s, which continued for three minutes after the phase. The leader change came in those minutes, before busy leaders were exempt from replacement.

| Miss | Cause |
|---|---|
| The last six cases | No transaction overtakes a commit. 2 MB take 140 ms to reach a follower's 15 mirrors. A pause of 14 s would keep that out of the p99, but would refuse a sequential writer. Sending the payload ahead of its commit was not built. |
| `slow_body` | The 16 threads read the 16 busiest keys, and two leases on them still delay over 1% of the commits. |
| `etcd_range` | A response of 100,000 rows is several objects for each row. In an earlier run the serving node's collector paused for up to 221 ms. |
| `rejected_wide_delete` | `WritePreparer` did not charge its reads, so a client loop copied 15 MB for each request. With them charged, 256 threads gave 38 ms at a control of 28. |
| The other five | 44 to 51 ms; not investigated. |

## Changes

| Change | Evidence | Cost |
|---|---|---|
| A worker validates large read sets against a snapshot of the conflict window | Core-loop CPU time in `CoreStepTable`, with no recent changes: 9.2 to 0.14 ms for 100,000 keys, 26 to 0.16 ms for as many ranges | One pass over the changes since the read revision. Ring segments that a snapshot shared are allocated again. |
| A third of a request's worker time counts toward its client's pause | `many_guards`, and `rejected_wide_delete` with 16 threads | Their goodput fell from 16 to 5 and from 14 to 0.8 a second, and more of them are refused. Index builds over wide rows are subject to it too, which was not measured. |
| Two leases at a time for one client's slow bodies | `slow_body` with 256 threads had 1,025 ms before, in a run whose control had 212 | Its other slow bodies retry without a lease. |
| The floor of a client's queue limit halves while the leader refuses | See "Overload" | |

Charging the worker time to the rate that all expensive requests share delayed short ones too, and failed `CommitModelTest`. It now pauses only its client.

Recording 10,000 moved rows in the conflict window still takes the core loop 2.9 ms with compiled code. Slices were not built, because the commits behind it wait
far longer for the mirrors. The batch now goes to the stream first.

## Overload

`bench fleet --rate 30000,60000,120000,240000 --seconds 5`, in commits a second. In the first phase the mirrors' own generators ran late.

| Floor of the queue limit | 30,000 | 60,000 | 120,000 | 240,000 |
|---|---|---|---|---|
| 256 | 24,652 | 38,752 | 26,005 | 11,274 |
| 32 to 256 | 23,099 | 38,919 | 43,541 | 48,263 |

Sixty floors of 256 exceed the 100 ms that the leader queues. It refused the excess, and each refusal let the client send another commit.
The second build also had other savings in the commit path, so the shapes compare, but not the peaks.

## T9

`bench hot --rate 6000 --seconds 5 --reads count,find --entry-rows 1,10000 --cases saturated,overload,guarded`. Pairs are at saturation and at ten times that. With ca700b5b, no unrelated transaction failed.

| Read, rows | Commits a second | Share of 1/latency | Attempts | Unrelated p99, ms (control) |
|---|---|---|---|---|
| `count`, 1 | 121, 128 | 104%, 110% | 2.0 | 28, 25 (31) |
| `count`, 10,000 | 116, 110 | 87%, 83% | 2.0 | 28, 33 (31) |
| `find`, 1 | 140, 165 | 100%, 118% | 2.0, 2.4 | 22, 18 (31) |
| `find`, 10,000 | 101, **68** | 100%, **67%** | 2.0 | 19, **55** (31) |
| The same, in an earlier run of 6 s without the last three changes | 90, 100 | 106%, 118% | 2.0 | 22, 21 (23) |
| The same on 0.2.0 | 0, 0.6 | 0%, 1% | 3.1, 3.3 | 47, 88 (23) |

In the bold phase one mirror committed nothing, and the echo's p99 rose from 7 to 12.5 ms, so the hosts may be the cause. Three repetitions of 10 s at
505ba9b3 gave 97, 97 and 98 commits a second at saturation, and 103, 100 and 90 at ten times that. The unrelated p99 was 18 to 30 ms against 24, and the least served mirror got at least 24% of the mean.
Guarded writes reached 5,950 to 5,980 a second, at an unrelated p99 of 23 to 31 ms, and of 88 right after the bold phase.

We guessed that mirrors must refuse a hot transaction before its `find`. At 14 attempts a second in each mirror, with bodies of about 6 ms, that would save 8% of a core. It was not built.

## T10

`bench bulk --rate 6000 --seconds 8 --cases none,load,load,atomic_commits`, and without the last case for `--row-bytes 2000`. The 150-byte rows ran without the last three changes. No read was refused.

| Job | Rows a second | Transaction p99, ms (control) |
|---|---|---|
| 150 bytes, first and second load | 27,100; 40,200 | 280; 92 (41) |
| Atomic commits of 300 KB | 11,500 | 61 (41) |
| 2 KB, first and second load | 9,100; 13,200 | 285; 69 (22) |

**T10 is missed.** If a 2 KB row of hexadecimal digits compresses to 1.05 KB, four followers can send 13,600 of them a second to 60 mirrors, so that job reaches the limit, at three times the p99.
With small rows, one follower lost 2 to 3 cores to steal. At 27,000 rows a second a mirror's loop was 27% busy and the leader's worker under 13%, so the pacer's lag signal is the likely limit.
It does not tell a noisy host from a queue. During the first load the mirrors compile the code for large batches.
