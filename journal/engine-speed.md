# Engine speed

## Conditions

Unless stated, figures are thread CPU time on a 32-core AMD EPYC VM that other jobs kept at a load average of 30 to 150, so
only ratios mean much. Separate runs differed by up to 2x. Variants were therefore loaded into one JVM, each with its own
class loader, and run in turn for 70 slices each; the figure is the lower quartile. Unchanged code then agrees within about
5% on cache-missing operations and 15% on cached ones. The data is the fleet's.

## Roofline

Measured with a pointer-chasing C loop on the same machine:

| Working set | Dependent miss, ns | With 16 in flight, ns each |
|---|---|---|
| 400 MB, huge pages | 204 | 15 |
| 4 GB, huge pages | 328 | 25 |
| 4 GB, small pages | 505 | 46 |

A clock read takes 28 ns, an uncontended atomic instruction 7 ns, and a heap copy of a cached row 35 ns.

| At 20 million rows | Least cost in this layout | Engine, measured |
|---|---|---|
| Point read | 2 misses, hash, copy, 5 atomics: 0.74 µs | 0.85 µs |
| Lookup of 10 rows | 2 node misses, 10 id entries and 38 row lines overlapped, 10 copies: 2.2 µs | 2.7 µs |
| Update of a row, in a batch | About 10 lines overlapped, 3 hashes: 0.35 µs | 0.63 µs |

A mirror's read adds two clock reads and the client's wrappers. Everything is bound by cache misses, and all that helped
below either overlaps or avoids them. Java has no prefetch instruction; a load that feeds a never-taken branch does the job.

## Applying transactions

20 million rows. A transaction updates two rows, and a third of them move an index member. Each line adds one change.

| Change | Batch of 2, µs | Batch of 20 | 20, no index change | Count of an entry |
|---|---|---|---|---|
| First version | 12.0 | 129 | 58.7 | 1.31 |
| Prefetch slots, rows and id entries for 64 changes at a time | 9.9 | 90 | 25.9 | 1.30 |
| Search a leaf with 11 prefetched pivots a round, not by bisection | 8.7 | 77 | 25.1 | 1.34 |
| Prefetch a whole branch, not its first 512 bytes | 8.1 | 80 | 25.6 | 0.96 |
| Mask addresses, so that the JIT can drop the bounds check | 7.8 | 74 | 24.7 | 1.02 |

## Bulk insertion

A profile of the leader during a bulk load put 48% of its core loop in the engine. 2.1 million rows in ascending key order,
one index, 1,000 rows a commit:

| Change | Mean time a row, against the line above |
|---|---|
| Own bitmap instead of `BitSet`; rehash a segment in blocks of 64 | -3%, within noise |
| Reuse freed blocks of the same size without coalescing | -7% |
| Compare with a run's last row first while insertions keep appending | -9% |
| Insert up to 64 adjacent ascending keys with one leaf copy | -13% |
| Prefetch index paths across changes, level by level | -4% |
| All together | 6.0 to 4.5 µs |

Transactions gained 10-16% from the same changes. What remains is spread out. An index insertion still reads and writes
about 2.5 KB of nodes, which is the price of path copying. Segments fill at the same rate, so splits come in a wave near
each doubling of the row count: a third of apply time in one profile, but 4% of a whole load.

## What did not help

| Attempt | Result |
|---|---|
| Branch-free node search on 7-byte key heads (commit d04621e, removed in 7bf2f94) | No gain in two comparisons; counts 20-30% slower. We had guessed at branch mispredictions, but the search waits for memory |
| Copy several rows in one guarded access | No gain. Removing the guard altogether, as a bound, gained only 7% on lookups |
| Skip the descent to a range's end when the limit comes first | No gain in three runs |
| Fan-out 16; also leaves of 256 bytes | Bulk insertion 7% and 10% slower, and 4 more bytes a row for the second |
| Round nodes up to 64 bytes, for more reuse | Within noise, at 1 byte a row |
| Prefetch blocks before freeing them | No gain |

## Other measurements

- The JDK's internal `Unsafe` in place of the foreign memory API left point reads unchanged and made tree operations 13-24%
  faster, before the address mask. It needs a JVM flag, and the public variant is being removed. The gap is larger during
  warm-up: in profiled C1 code, apply is 3x slower than with `Unsafe` and 10x slower than in C2 code. Alone, the engine
  reaches C2 speed within 2 s. In a starting mirror, compilation took half of all CPU time.
- `MemorySegment.mismatch` compares 1,000 equal bytes in 47 ns against 190 for the word loop, 212 bytes in 18 against 39,
  and 110 bytes in 38 against 19. It is used from 200 bytes on.
- A profile of lookups inside `bench fleet` is flat: node misses 13%, row misses 9%, id entries 7%, nothing else above 5%.
- `bench reads` first timed `ConcurrentHashMap` at 21 µs a read in one trial. The likely cause was the collection before the
  timing, which shrinks the heap; the trial now prevents that.
