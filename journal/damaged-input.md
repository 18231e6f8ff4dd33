# Damaged and oversized input

## Problem

Version 0.6.0 adds decoders for schemas, updates, selections, scoped batches, coded caches and leases. A node exits on an `OutOfMemoryError`, so one request that exhausts
its heap ends the leader, and a retry ends the next. A tester who wrote none of them fed each damaged input, also with valid checksums.
All runs shared four cores between three nodes and the clients, on a busy machine, so their times compare nothing. The drivers are in `journal/drivers`; run a Java one as `java -cp 'INSTALLATION/lib/*' FILE`.

## Schemas

These ran in one JVM with a heap of 256 MiB before 250abfd7, and of 128 MiB after it. Each document is below the limit of 64 KiB. `OversizedInputs.java` sends inputs of these kinds to a cluster.

| Input | Before | After |
|---|---|---|
| Thousands of patterns like `a{999}b{999}` | `OutOfMemoryError` | Refused in 0.2 s |
| One target under a thousand spellings of its reference | `OutOfMemoryError` | Refused in 0.1 s |
| 57 references to nested targets | 13 s, and 166 MB retained | Refused in 0.7 s |
| An `$id` of 30,000 characters above thousands of relative ones | 142 MB retained | Refused |
| 21,000 Unicode properties | 55 MB retained | Refused |
| A reference of 30,000 segments | A refusal in one run. A later run, before its length was limited, had a `StackOverflowError` | Refused by its length |
| 500,000 elements that fail a large `not` inside `anyOf` | `OutOfMemoryError` | Invalid at the cost limit |
| 90,000 names that fail a large `enum` inside `anyOf` | `OutOfMemoryError` | Invalid |

The compiler had counted keywords, but one keyword can hold 2,048 atoms, or 10,000 subschemas. It now estimates bytes, up to 16 MiB. The limit is for each schema,
so an admin who sets hundreds of the largest can still fill a heap. A limit in proportion to the document would have refused a short schema with one `{1,1000}`.

The library keeps every error of a subschema, although only the first is reported. Dropping the later ones is wrong, because it compares the list's size to learn whether a subschema failed.
Each keyword therefore leaves one entry, which refers to the first error. `propertyNames` adds its errors past that hook, so it was replaced.
For 177,000 random pairs of a schema and a value, the verdicts before and after were equal.

## Other decoders

| Decoder | Driver or test | Input | Result |
|---|---|---|---|
| Frames | `FrameFuzzer.java`; heap 256 MiB, direct memory 128 MiB | 38,000 messages with boundary values or damaged bytes | No `INTERNAL`, logged error or election. A mirror's 2,400 commits beside them succeeded |
| Frames | `OversizedInputs.java`; heap 512 MiB | Lists of 1.2 million and 2^31 elements, a length of 2 GiB, 64 incomplete frames of 8 MiB on each node | Connections closed; no commit of another client failed |
| Patches and set updates | The same | Deep, wide, truncated, colliding names, long numbers and pointers, 20,000 updates of a 1 MB row | Refused or applied. See [below](#what-remains) |
| etcd leases and locks | `fuzz-lease-messages`; heap 512 MiB | 1,500 calls | Each answered or refused; no logged error |
| Caches: full, coded and partial | `DamagedCaches.java`; heap 64 MiB, direct memory 32 MiB | 120 starts with a damaged snapshot or log | All had the right rows, within 1.5 s |
| Manifests with keyspaces | `KeyspaceFuzzTest` | 8,000 mutations of each kind, with valid checksums | No wrong row. Overlapping keyspaces gave an `IllegalArgumentException` |
| Scoped batches | The same | 8,000 | A short origin section or a low commit count gave an `IndexOutOfBoundsException` |
| Lease tables | `LeaseTableFuzzTest` | 8,000 | A key that was attached twice counted twice toward the limit |
| The prefix catalog | `PrefixCatalogFuzzTest` | 8,000 | No finding |

The three findings are now refusals as malformed data (3447e282). Symbol tables with valid checksums already had a test, `CodedSnapshotTest`.
A feed position is parsed by one anchored pattern with bounded groups, which was only read.

The first run of `FrameFuzzer` reached few commits, because most of its reasons were too long to decode. The first lease driver did not answer HTTP/2 pings, so every write timed out.

## What remains

Values of 1 MB with 330,000 to 500,000 elements are parsed into trees. In both runs of `OversizedInputs`, leadership moved two or three times while the leader checked or updated them,
by orderly transfers from a node that was judged slow. We suspect the collector's pauses, and did not log them. No commit of the other client failed, and its slowest took 0.35 and 0.6 s meanwhile.
In the first run, two of the sender's own requests timed out, and in both the other client's first commit took 2 to 4 s on the new cluster.
Refusing 20,000 updates of such a row takes 3 s. The check of annotations on such a value fits a heap of 256 MiB, but not one of 128.
