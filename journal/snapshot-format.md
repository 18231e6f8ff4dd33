# Snapshot format

## Problem

T7 gives a mirror 6 s to serve 20 million rows from its cache, JVM start included, which leaves about 4 s on 8 cores for
the load. Applying the rows as ordinary changes in random order took 12 µs each, or four minutes. Downloads also take chunks
from several sources, so replicas must write identical chunks although their row ids, hash seeds and tree shapes differ.

Figures are for the fleet data set at 20 million rows (2,957 MB of keys and values), on a 32-core VM busy with other jobs.

## Index members

| Option | Size | Load |
|---|---|---|
| Derive the indexes again | Nothing | Parses every value and sorts; mirrors would need the extraction code |
| Store each member's row key | About 21 bytes a member before compression | A hash lookup a member, and only after all rows |
| Store the row's rank in key order, as a delta (built) | 71 MB, 3.6 bytes a member | The rank becomes the row id: no lookup, any order |

The cost is a temporary table of 4 bytes a row in the writer. The loader keeps 8 bytes a row of key hashes to verify the
digest, which catches a faulty source or codec; the chunks' SHA-256 hashes cannot.

## Chunk boundaries

A fixed row count would let threads start anywhere, but with 1 MiB values it bounds nothing. The writer instead walks the
row sizes on one thread and encodes the chunks on many. On an engine filled in random order, the worst case for that walk,
it took 4.3 s of CPU time beside 15.7 s for encoding. Chunks of 1 MiB give 3,689 chunks and 821 MB.

## Compression

70 chunks of rows, the second of two passes:

| zstd level | Ratio | Compression, MB/s | Decompression, MB/s |
|---|---|---|---|
| -1 | 2.78 | 588 | 1,700 |
| 1 (chosen) | 4.12 | 414 | 1,201 |
| 3 | 3.77 | 281 | 1,324 |

We expected level 3 to be smaller. On this data it is both larger and slower.

## Loading

Each thread has its own allocator, and the presized hash table is filled by compare-and-set. With 8 threads the chunks took
2.4-3.0 s in eight of nine runs and 3.8 s in the first, after 0.2-0.3 s (once 2.0 s) for the tables. The single-threaded last
step, guessed at 0.2 s, took as long as all of that. Three alternating runs:

| Change | Last step, ms |
|---|---|
| First version | 3,094, 3,126, 2,654 |
| Prefetch key hashes for each leaf, and the rows that separators compare | 1,173, 1,210, 1,003 |
| Compute a chunk's member digest on its own thread if all rows have arrived | 430, 386, 461 |

Chunks that arrive in random order get only the first gain.

## Test failure

`SnapshotFuzzTest` failed on its first run, at seed 13 of the manifest mutations. The mutation raised the revision and
recomputed the checksum, which gives a valid manifest, while the test expected the original revision. The test was wrong. It
now expects the manifest's revision and still the original content, with the same seeds and mutations.
