# A cheaper apply

## Problem

Every mirror and node applies every row. In a fleet on 32 cores a bulk row [cost each 5 µs](first-bulk-job.md#the-bound), and T10 needs about 1.3.

All figures here are from a shared 32-vCPU Intel Xeon VM; the earlier entries used an AMD EPYC. A C loop measured 120 to 218 ns for a dependent miss, 7 to 16 for an overlapped one,
21 to 55 for eight adjacent lines, and 90 to 450 for writing a cold KiB. The low figures are for 16 MB and the high ones for 1 GB.

## Where the time went

`drivers/profile-apply DIRECTORY bulk --read-rate 15000 --records 500000 --rate 6000 --seconds 10` on 12 CPUs. The first two columns are one run with `--mirrors 4 --warm-up-seconds 25 --cases none,load`, and the last
is two runs with the options [below](#in-a-fleet). Percent of the samples in a mirror's `Replica.applyBatches`:

| Part | Transactions alone | With a bulk load | That, after the changes |
|---|---|---|---|
| Search the leaf, through row keys | 7 | 20 | 16 |
| Search the branches | 5 | 12 | 8 |
| Wait for nodes | 4 | 5 | 9 |
| Copy the leaf and its path | 14 | 24 | 23 |
| Split and merge nodes | 0 | 3 | 5 |
| Parse, hash table, row version, digests, reclamation | 70 | 36 | 39 |

Transactions alone took 35 ms a second in each mirror, or 2.6 µs a row, mostly for cold caches. Hash splits were 3 to 6% of a load, and page faults of the applying thread did not show.
We had suspected deoptimizations too. In one mirror's log, a first job discarded only two compiled methods of the engine, both in the reclaimer.

## Changes

1. **A branch's copies share its separators.** A branch holds only children and their member counts, so an edit copies about a third of the bytes and updates one count a level. The separators have four-byte heads.
   [An earlier prototype](batch-editor.md#what-did-not-help) slowed lookups by 4 to 7%. Here the parent also names each child's separators, so that the two misses overlap.
2. **Comparisons with fewer branches:** `comparePadded`, and a search of the heads in two steps. They gained 0 to 3%, which is within the noise, and landed with the first change.
3. **A cached block is prefetched whole** before its reuse. That had gained nothing on the AMD processor, and was not timed there again.
4. **[Critical bits](critical-bits.md)** let a leaf's search read one row key.

## Results

[`ApplyBenchmark`](batch-editor.md#driver), with the builds taking turns in one JVM on 8 CPUs shared with builds, at a load average of 50 to 60. Only its paired ratios compare.
Speed-ups over 43dd4be0 in three runs. At 1 million rows each column adds a change, and the first three show the median.

| Workload | 1M: before, µs a row | 1 | 2 | 3 | 4 | 20M: before | All |
|---|---|---|---|---|---|---|---|
| `insert:156:1:1:cold` | 2.9-4.4 | 1.14 | 1.12 | 1.15 | 1.28-1.32 | 4.5-6.0 | 1.30-1.35 |
| `delete:156:1:1:cold` | 2.4-3.8 | 1.16 | 1.18 | 1.18 | 1.14-1.22 | 4.0-5.4 | 1.22-1.29 |
| `move:156:1:1:cold` | 2.9-4.3 | 1.14 | 1.12 | 1.19 | 1.22-1.28 | 4.9-7.0 | 1.30-1.37 |
| `move:2:10:1` | 2.6-3.1 | 1.16 | 1.18 | 1.15 | 1.23-1.24 | 4.2-4.9 | 1.23-1.32 |
| `update:2:50:1:cold` | 0.6-0.9 | 1.03 | 1.01 | 1.30 | 1.28-1.46 | 0.9-1.4 | 1.13-1.42 |
| `fleet:2:5:1:cold` | 2.0-2.6 | 1.05 | 1.05 | 1.06 | 1.10-1.17 | 3.2-4.4 | 1.10-1.15 |
| `fleet:2:50:1:cold` | 1.3-1.6 | 1.04 | 1.06 | 1.18 | 1.23-1.30 | 1.8-2.5 | 1.14-1.30 |
| `load:312:1:1` | 2.2-2.5 | 1.18 | 1.20 | 1.20 | 1.17-1.20 | 2.9-3.2 | 1.19-1.24 |
| `backfill:1000:1:1` | 0.8-1.0 | 1.27 | 1.25 | 1.23 | 1.15-1.18 | 1.1-2.2 | 1.19-1.25 |
| `get` | 0.4-0.6 | 1.02 | 1.00 | 0.99 | 0.95-1.00 | 0.7-0.8 | 1.00-1.01 |
| `lookup` | 2.3-2.8 | 1.00 | 1.02 | 1.03 | 0.98-1.04 | 3.5-4.5 | 1.00-1.06 |
| `count` | 0.7-1.1 | 0.99 | 1.00 | 1.00 | 0.98-1.01 | 1.4-2.0 | 1.00-1.02 |

- Memory stayed at 215.5 and 213.7 bytes a row. A lookup or a count allocates about 100 more heap bytes, for padded copies of its bounds. No code of `get` changed.
- The driver builds its trees by applying, so their leaves have critical bits. A mirror's loaded leaves have none, so column 3 describes its moves.
- With compressed values (2.5 million rows, changes 1 to 3, one run), insertions gained 1.15, deletions 1.19, updates 1.03 and the mix 1.03 to 1.07.

### In a fleet

The same driver with `--mirrors 6 --warm-up-seconds 30 --cases load`, on 12 CPUs, with only the engine's jar replaced and without an AOT cache, alternated. The host withheld at most 1 s.

| Build | Rows a second | p99, ms | A mirror's apply, ms a second | A node's | A mirror's, µs a row |
|---|---|---|---|---|---|
| Before | 44,000; 43,000; 35,000 | 65; 60; 46 | 178; 154; 143 | 172; 141; 130 | 3.2; 2.8; 3.1 |
| After | 41,000; 55,000; 38,000 | 58; 33; 139 | 134; 151; 128 | 121; 135; 113 | 2.4; 2.1; 2.5 |

The last column subtracts 35 ms for the transactions. It is rough, because the profile covers 8 of the job's 10 s, while the pacer changes the rate.
**These runs show no gain in the p99,** and their rates overlap. No run on 32 cores was made.
A fourth run of the new engine, with compilation logs, had 53,000 rows a second and a p99 of 112 ms. In the two logs that were read, the job discarded no compiled method of the trees.
It discarded `Reclaimer.runStep` one to three times, which the old engine did once. The cause of the two high p99s was not found.

## What did not help

Speed-ups over the design that was kept, in one or two runs with 2 to 3 million rows.

| Attempt | Result |
|---|---|
| Prefetch exactly a block's lines, from a count in the pointer; as eight spread loads or as a loop | 0.91-0.98. We had expected fewer lines to gain; why it lost was not found |
| With that, prefetch each copy's destination during the search | No better than prefetching the block cache in groups |
| Copy nodes in a Java loop | 0.92-1.02 |
| Branches of 16 children; of 64; of 64 with 8-byte entries | 0.94-0.96; 0.94-1.05; 1.00-1.08, but 0.95 for lookups |
| Leaves of 316 bytes; of 764 | 0.93-1.01 and 1.7 more bytes a row; 0.97-1.05 and 1.3 fewer |
| Windows of 384 changes, a cache of the last region, and one probe fewer for an absent key, together | 0.97-1.02 |
| At most 1,024 cached blocks of one size; a second prefetched line of hash slots | 0.92-1.03; 0.96-1.02 |
| A bound, not a design: edit published nodes in place | 1.15-1.37 over changes 1 and 2 |

## What stands in the way

**T10 remains missed.** It needs a row to be 3.8 times cheaper, and these changes give about 1.3. In the last column of the first table, 39% of the time touches no tree. So even free trees would give 3.3 in all,
and the two trees' remaining cost is spread over four parts. Java has no prefetch instruction, so waiting for memory and computing hardly overlap.

Not built:

- Storing the next split bits in a hash slot would save about 3% of a load, and make a read's false matches four times as frequent.
- A node's deletion takes 1.5 times a mirror's, for its tree of deleted rows.
- A compressing mirror codes updates on its loop once 256 MiB are deferred, also while it lags. Deferring more would lift that memory bound. This state was not measured.
