# The read path: multi-get, allocation and scans in transactions

## Problem

T4 asks for a raw point read 1.5 times as fast as `ConcurrentHashMap`, and a permission check twice as fast as in 0.2.0. The
[record decoder](record-decoder.md) gives that check 1.7 times. Reads also take [a quarter of a core](fleet-reads.md) in each
mirror of the fleet, and transactions that `find` 10,000 rows exhaust the mirrors under overload.

## Method

`PairedReads`, in the bench module's tests, runs a mirror of each build in its own class loader. They take turns on 101 slices of
each operation of `bench reads`, and a gain is the median ratio of their thread CPU times. Each comparison ran once, at a load
average of 10 to 80 on 32 cores. Identical code differed by up to 8%, so smaller gains are not established. Allocation is exact,
but varies by up to 40 bytes with the JIT's inlining.

## Roofline

A point read is two dependent misses and two clock reads: 195 + 226 + 66 = 490 ns at 2 million rows and 700 ns at 20 million,
from the [measurements in C](fleet-reads.md#roofline). It took 722 and 995 ns, with the benchmark's check of the answer.

The guess was that the fixed cost of `read` matters. It does not. At 2 million rows:

| Share of CPU samples | Point read | Lookup of 10 |
|---|---|---|
| Misses on the hash slot, or on tree nodes | 27% | 21% |
| Misses on id entries | | 11% |
| Misses on rows | 43% | 13-21% |
| Clock | 9% | 2% |
| Atomics of the pin | 3% | 7%, mostly waiting for the copies' stores |
| Check for a read inside a transaction body | 3% | under 1% |

## Changes

| Change, alone, at 2 million rows | Operation | Gain | Bytes allocated |
|---|---|---|---|
| `prefetch` of three keys | Permission check | 1.14; 1.24 at 20M | +390 |
| `getAll` | 16 keys, against 16 reads | 3.1 | 5,392 to 3,387 |
| The clock reuses its buffer | Point read | 0.99 | 369 to 305 |
| Also one array for the key, and no `StoredRow` | Typed point read | 1.04 | 767 to 607 |
| Scans pass fields to a presized list | Lookup of 10 | 1.01 | 3,598 to 3,074, with the clock's 64 |
| The same | Scan of 100 | 1.10 | 31,015 to 25,143 |
| A transaction without writes streams its scans | `find` of 10,000 | 1.16 | 3.98 to 3.58 MB |
| The last two together | The same | 1.20; 3.14 over 0.2.0 at 20M, mostly from [range reads](large-reads.md) | 2.84 MB |

`getAll` is `prefetch` followed by ordinary gets, so a transaction's own writes and its read set need no second implementation.
`prefetch` is public because the keys of a permission check belong to different tables. A `StoreClient` sends one
`MultiGetRequest`; its gain was not timed.

A transaction that has written now merges its own rows into a scan by binary search, instead of putting every row into a tree.
That was not timed either.

## T4, at 20 million rows

The trials of `bench reads --seconds 0.5` at 0d4eb6a2, on an otherwise idle 32-core AMD EPYC, each JVM with
`-Xmx14g -Xmn256m -XX:ActiveProcessorCount=10`. The two client libraries alternated against one node. Each peer's three trials ran
afterward, at the same time. Times are in ns, and no answer was wrong.

| Operation | 0.2.0 | This version | Peer | Ratio of medians |
|---|---|---|---|---|
| Raw point read | 598, 757, 851 | 793, 858, 769 | `ConcurrentHashMap`: 877, 766, 879 | Missed: 1.11 times the peer, not 1.5 |
| Raw lookup of 10 | 2,684, 2,887, 3,223 | 3,302, 3,162, 2,906 | CQEngine: 5,657, 6,056, 5,686 | Missed: 1.80 times the peer, not 2 |
| Typed point read | 1,374, 1,319, 1,681 | 885, 816, 848 | | Met: 1.07 times the raw time |
| Typed lookup of 10 | 8,733, 9,807, 10,995 | 4,281, 4,952, 4,470 | | Met: 1.41 times the raw time; 1.57 in the worst trial |
| Permission check | 12,495, 12,596, 16,950 | 7,660, 7,227, 7,263 | | Missed: 1.73 times 0.2.0, not 2 |
| The same with `prefetch` | | 6,217, 7,086, 6,321 | | 1.99 times 0.2.0 |
| `getAll`, for each of 16 keys | | 217, 266, 243 | | 3.6 times the map's point read |
| `find` of 10,000 in a transaction, µs | 3,656, 3,837, 5,236 | 1,473, 1,576, 1,535 | | 2.5 times 0.2.0 |

The medians of raw reads are 5% and 10% slower than those of 0.2.0, but within its range. The paired comparison gave gains of
1.06 and 0.97 for them.

## What did not help

| Attempt | Point read | Lookup of 10 | `find` of 10,000 |
|---|---|---|---|
| Bound: no clock reads, which breaks P8 | 1.09 | 1.00 | 0.98 |
| Bound: no atomics around an access, which is unsafe | 1.02 | 1.02 | 1.03 |
| No prefetch of the upper tree levels | 1.02 | 0.98 | 0.98 |
| Prefetch each row's first line before the others | 0.94 | 1.03 | 1.02 |
| Prefetch three of every four lines | 0.91 | 0.90 | 0.69 |
| Copy values of up to 256 bytes word by word | 0.91 | 0.94 | 0.93 |
| Scan batches of 128 rows, not 32 | 0.97 | 0.97 | 1.05 |

The last four ran at the highest load, where unchanged code for `getAll` differed by a factor of two between builds.

So a single raw read is no faster than in 0.2.0, and the fleet's read CPU will not fall. It is bound by memory latency. A further
gain needs fewer dependent misses: rows inside the hash table, or row addresses in the leaves. Both would make updates copy more.
A map overlaps the misses of consecutive calls, which the ordered clock read prevents here; `getAll` recovers that overlap.
