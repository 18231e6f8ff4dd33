# Compressing the values of a mirror

## Problem

A mirror of 20 million rows took 1.5 times the raw data, and T5 asks for 0.9. Values were 126 of a row's 207 bytes. T7 asks for a restart in 4 s on 2 cores,
and T4 for reads no slower than those of 0.5.0. **T5 is met. T7 and T4 are not**, so only mirrors of at least 256 MiB compress by default.

All times here are from a 32-core AMD EPYC VM at a load average of 40 to 120, on cores shared with builds. Only paired ratios and sizes are reliable.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Codec | FSST with 12-bit codes and symbols of up to 15 bytes: a row takes 114 bytes | In an earlier prototype, LZ4 with a dictionary took 134, and zstd 122 with 337 ns more for a read |
| Who compresses | Mirrors | Nodes too. A quota would have to count uncoded bytes, or else it would differ between voters and after a restart. They would pay on the commit path and gain no capacity |
| Which table a row uses | One for each of 16 hashes of the key's first segment | One table. It codes the three benchmark types almost as well (32.0 bytes against 30.3), but a load sees one type after another, so it would have to recode |
| Lifetime of a table | A count of allocated versions, decremented when the reclaimer frees one | Retiring a table by epoch, which needs a scan to know that its last row is gone |
| Coded snapshots | In the cache directory only | On the wire too; see below |
| Digest of a cache | Verified by the writer; chunks have a CRC32C | By the loader, which must then decode and hash each value, and hash each index entry's key |
| Default | From 256 MiB of data | Always: a million rows save 90 MB, and their reads take up to a third longer |

One format for both was rejected by its size and constraints, and was not built. The benchmark's rows take 52.6 bytes coded and 35.2 with zstd, and a reload of the fleet is near the limit of its links.
Nodes must write identical chunks, so they would have to agree on tables, keep a set for each keyspace (P13), and write a second snapshot for mirrors of 0.5.0.
The price is that a download encodes: 8 million rows load in 12.7 CPU seconds instead of 7.3.

## Size

`CompressionDriver write` and `load`, in bytes a row. The last three sets were not used for tuning. Values above 16 KiB are not coded.

| Data | Rows | Raw | Engine, uncoded | Engine | Tables | zstd snapshot | Cache file |
|---|---|---|---|---|---|---|---|
| The benchmark's | 20,000,000 | 147.9 | 206.4 | 113.7 | 3 | 35.2 | 52.6 |
| UUIDs, times, coordinates and tokens | 2,000,000 | 215.3 | 278.5 | 189.0 | 1 | 98.0 | 119.0 |
| Random bytes, no index | 2,000,000 | 147.0 | 197.6 | 197.6 | 0 | 129.1 | 127.6 |
| Debian's package records | 63,441 | 807.1 | 868.0 | 441.3 | 5 | 197.4 | 359.0 |
| Paragraphs of the JDK's source | 115,657 | 467.3 | 523.3 | 292.1 | 5 | 91.3 | 189.1 |
| Maven project files, split after each dependency | 22,418 | 1,114.5 | 1,163.8 | 759.8 | 4 | 67.8 | 191.5 |

With its JVM, a mirror of the benchmark's 2,957 MB was resident with 2,610 MB (0.88) after a download with a heap of 128 MiB, against 4,453 MB for 0.5.0. After a cached start with the default heap
it had 2,516 to 2,601 MB. Adding that JVM's 310 MB to 20 million rows of UUIDs gives 0.95; that was not run. Neither was a mirror after churn, for which the bounds below give 0.91, and about 1.0 after a long burst.

## Training and encoding

A throwaway harness trained on 256 KiB and coded other values. A benchmark value of 127 bytes becomes 30.3, in about 20 codes; training takes 20 to 90 ms once compiled.

| Variant of training | Coded bytes |
|---|---|
| A sample of 1 MiB | 29.8, in four times as long |
| No candidates of a symbol and the next byte | 34.3 |
| The last round creates only short symbols (kept) | 30.0, and 336 instead of 348 for dpkg's status file |

| Variant of the encoder | ns a benchmark value | ns for 2,000 hex digits |
|---|---|---|
| Hash chains, with short symbols found without a branch (kept) | 300-390 | 6,700-8,000 |
| Two or four parts of a value, interleaved | 334; 405 | 4,900; 6,400 |
| Eight values, interleaved | 497 | 6,200 |
| One symbol in each chain (2 bytes more a value) | 291 | 7,500 |
| The same without any branch | 414 | 14,100 |
| A branch for three-byte symbols, and codes packed afterward | 394 | 4,400 |

The guess was that the chain of dependent loads bounds it, and that interleaving would give a factor of two. It did not. The machine has no performance counters, so mispredicted branches remain a guess.

## Applying

`ApplyBenchmark 1000000` with `-Djson=true`, in µs a row. *Cold* evicts the core's caches before each batch.

| Variant | Batches of 40 rows | Batches of 6, cold | Inserts |
|---|---|---|---|
| No compression | 0.74-0.82 | 1.65-2.45 | 3.7 |
| Code each value at once (aaf4fe72) | 1.6 times that | 1.6-1.7 times | 1.2 times |
| Defer all updates, up to 64 MiB (6f051bd3), when the updated rows fit | 1.2 | 1.2 | |
| The same, with twice as many rows | 1.5 | 1.5; up to 3.8 while rows were growing | |
| Defer up to 256 MiB, without the sweep (kept) | 1.3 | 1.2 | |

Deferring first looked like a loss, and was removed. That was wrong, because this driver understates coding. In a fleet on shared cores the encoder's tables are cold at each batch.
There it took 1.3 to 3.4 µs a row and 28 to 30% of a mirror's loop, which then saturated at 94,000 transactions a second. Side by side in one fleet, the loop took 42% longer at 6,000 a second, and 10% with deferral.

So every update is deferred, unless 256 MiB are waiting. A sweep codes them in steps of 32 rows, on ticks and, if it lags, after a publication. It leaves 64 MiB uncoded above about 1,300 rows a second, and pauses above 80,000. Inserts are coded at once, or else an import would peak at the uncoded size.
By that bound, steady updates add up to about 85 MB to a mirror, and a long burst up to 340 MB, which later rows reuse. No fleet of large mirrors was measured.

## Reading

`PairedReads`, 1 million rows, as the speed relative to 0.5.0. Each column adds a change; identical code differs by about 4%.

| Operation | Decode into the result | Decode four codes a step into a buffer, then copy | One access for 32 rows or a `getAll` | Prefetch by the mean row size |
|---|---|---|---|---|
| Point read | 0.82-0.93 | 0.89 | 0.85-0.88 | 0.90 |
| Lookup of 10 | 0.84-0.87 | 0.88 | 0.87-0.88 | 0.91 |
| `getAll` of 16 | 0.71-0.78 | 0.80 | 0.88-0.89 | 0.89 |
| Scan of 100 | 0.69 | 0.75 | 0.79-0.82 | 0.83 |

The final code, with one figure for each run:

| Operation | Uncoded, the default at this size | Coded |
|---|---|---|
| Point read | 1.03, 1.02, 1.02 | 0.98, 0.94, 0.96 |
| The same, into a record | 1.01, 1.01, 1.01 | 0.95, 0.94, 0.92 |
| Lookup of 10 | 1.04, 1.02, 1.02 | 0.92, 0.89, 0.92 |
| The same, into records | 1.02, 1.01, 1.01 | 0.93, 0.92, 0.94 |
| Permission check | 1.01, 1.01, 1.00 | 0.95, 0.93, 0.95 |
| `getAll` of 16 | 1.04, 1.05, 1.06 | 0.90, 0.93, 0.93 |
| Scan of 100 | 1.13, 1.10, 1.10 | 0.87, 0.85, 0.84 |

With warm caches, decoding a value takes 45 ns where copying takes 18, and it cannot start before the row has arrived. The rest of a point read leaves nothing to pay with:
57% is its two cache misses, 17% the two clock reads of P8, and 5% the pin. In a fleet on shared cores the 64 KiB of each table are cold too, and a read took 0.5 µs, or a third, longer.

## Restarting

| Change, each on top of the last | CPU seconds for 20 million rows, engine alone |
|---|---|
| zstd snapshot, no compression | 28.7 |
| Coded rows, with the digest verified by the writer | 14.8-19.1 |
| Rows laid out on the heap and allocated in runs of 32 KiB; CRC32C instead of SHA-256 | 13.0-13.9 |

Before the runs, the compiler inlined the allocator and the foreign memory API into the row loop, and compiled that six times at 0.35 s each. Reusing the read buffers then lowered the resident memory from 3.3 to 2.5 GB with a default heap.

`drivers/time-mirror-start`, 20 million rows on 2 cores, three alternating rounds of two starts each. The cores were shared, so wall times are often more than half the CPU time.

| From launch until serving | 0.5.0 | Now |
|---|---|---|
| Cached, s | 22.1, 13.4; 18.7, 9.0; 21.7, 19.0 | 6.5, 5.6; 12.6, 11.2; 9.8, 7.5 |
| Cached, CPU s | 21.4, 15.4; 20.3, 16.4; 24.3, 18.2 | 11.9, 9.8; 12.1, 10.9; 13.2, 11.3 |
| Cold, CPU s, one run | 34.5 | 26.5 |

Of a whole start's samples, 36% are the JVM's start, the client's start and the compilers, 21% clearing pages, 19% parsing and copying rows, and 8% the hash table. Page faults and the JVM thus
take most of the 8 CPU seconds that T7 allows. A file of finished blocks would save about half of the 19%, but be 70% larger and tie the format to the memory layout.

## Faults

- The cleaner of an engine referred to the training executor, and through it to the engine. The simulation ran out of heap after 75 seeds.
- The tests catch seven planted faults: a sweep that lags, a copy or a load that does not count its table, a table dropped with one version left, a deleted row that stays deferred,
  an unchecked hash of the tables, and tables captured before the rows are written. The last was missed until the test's vocabulary kept some of its words.

## Limits

- An evicted table's rows are coded with the current one, and stay uncoded if that does not fit them.
- Rows written before a mirror reached 256 MiB stay uncoded until it restarts.
- The library's warm-up reads no coded row, so the first real reads can discard compiled code.
