# Engine layout

## Problem

Every mirror holds all rows and indexes, applies every commit and answers 150,000 reads a second, inside someone else's
JVM. Each read must show exactly one revision (P4). T4 asks for point reads faster than `ConcurrentHashMap`, T5 for at most
1.6x the raw data in memory, and T7 for 20 million rows loaded in seconds.

An earlier prototype (20 million rows, one thread, median of three runs) settled heap against off-heap:

| Layout | Bytes a row | Read, ns | Update, CPU ns | GC pauses, ms |
|---|---|---|---|---|
| `ConcurrentHashMap`, no order or snapshots | 241 | 1,618 | 4,772 | 680 |
| `ConcurrentSkipListMap`, no snapshots | 220 | 9,451 | 14,130 | 676 |
| Path-copying B+tree on the heap | 155 | 3,548 | 6,845 | 2,582 |
| Off-heap versions and hash table | 182 | 1,149 | 1,085 | 0 |
| The same in huge pages | 182 | 693 | 707 | 0 |

It had no order, indexes, concurrent readers or reclamation. This entry is about adding those;
[engine-speed.md](engine-speed.md) has the tuning.

## Decisions

Costs of the rejected options in this table are estimates; they were not built.

| Question | Chosen | Rejected |
|---|---|---|
| What a tree holds | A 4-byte row id. A table maps it to the newest version, so a plain update touches no tree. A scan pays one more miss a row, overlapped | Version addresses: each update would copy a path in every tree. Front-coded keys: 30-45 more bytes a row, past T5 |
| Snapshots of trees | Path copying with member counts in branches. A root is a snapshot, and a count is two descents at any revision | Revision stamps on members: 16 bytes each, and counts only for the newest revision |
| Snapshots of rows | A list of versions behind one shared hash table, so a current read is two misses | A persistent hash trie: a miss for each level |
| Table growth | Extendible hashing: one 32 KiB segment splits at a time | Doubling stalls for seconds; migrating between two tables makes readers probe both |
| Allocator | Segregated fit with coalescing, 4 bytes a block. Nodes have their own size (later [rounded to cache lines](apply-cost.md)), so half-full leaves waste little | Slabs: memory stays with a size class when values change size |
| Source of memory | `aligned_alloc` and `madvise`, in regions doubling from 128 KiB to 32 MiB | `Arena` zeroes a region in small pages before `madvise` can run |
| Reader registration | A padded slot for each open view, with a count of accesses in progress | Thread-local slots do not suit virtual threads or closing from another thread. Validating after the read can crash on freed memory |
| Reclamation | Epochs, and tree nodes record their first epoch | Plain epochs: a 30 s checkpoint at 25,000 txn/s would retain about 1.5 GB of copied paths |
| Reads at older revisions | Delay the retirement of versions, and keep a tree of deleted rows | Keeping old roots retains about 3 KB for each insertion or deletion |

## Memory

The fleet data set at 20 million rows has 147.9 bytes of key and value a row, and one index member a row.

| Part | Bytes a row |
|---|---|
| Key and value | 147.9 |
| Block header and version header | 24 |
| Age, write count and alignment (by difference) | about 6 |
| Hash table, 60% full (10 to 20, depending on the row count) | 13.4 |
| Row id table | 8 |
| Both trees (computed) | about 11 |
| Allocated, measured after a load | 210.6 |

The first layout took 215.9, and a mirror's resident memory was then exactly at T5's limit. Deriving the value's length
from the block's size saved 5.3 bytes, with reads and updates unchanged within noise. A first attempt at that cut
`modRevision` to 50 bits instead. It passed the benchmark but would have broken restores, whose first revision is a
timestamp in microseconds and already above 2^50.

Churn: 500,000 rows, rounds of 500,000 writes with uniformly distributed value sizes, a fifth of them replacing the key.

| Rounds | Mean value size | Data, MiB | Allocated | Reserved |
|---|---|---|---|---|
| 1-8, each | 130 | 70 | 101-102 | 128 |
| 11 | 30 | 24 | 57 | 128 |
| 16 | 600 | 292 | 324 | 352 |
| 19 | 130 | 81 | 113 | 352 |
| 24 | 600 | 292 | 324 | 352 |

Memory is flat and is reused across sizes. It goes back to the system only in whole regions, and at first that never
happened. Reserved MiB, with 2 million rows in two tables:

| Variant | Loaded | First table deleted | 90% of the second, evenly spread | All deleted |
|---|---|---|---|---|
| Allocated, in every variant | 403 | 225 | 65 | 47 |
| One allocator | 448 | 447 | 447 | 447 |
| A second one for the hash and id tables | 480 | 448 | 448 | 128 |
| Instead, a second one for row versions | 448 | 448 | 447 | 127 |
| The same, emptying its block cache as it shrinks (chosen) | 448 | 292 | 288 | 127 |

The second allocator left reads unchanged and made apply 1-8% slower in one comparison, close to the noise. Scattered
deletes return nothing, because rows are not compacted, and the two tables never shrink. A reload or restart returns the rest.
[Compaction](memory-compaction.md) later changed that.

## Faults found

- Rereading the pin protocol showed a race that no test had hit. A reader checked that its view was open and then began an
  access. In between, another thread could close the view, the writer could free the epoch, and a third thread could take
  the slot with a stale pin of the same epoch, which it would release a moment later. The access would then read freed
  memory. The check now follows the start of the access.
- A profile showed the pin table's slow path in a single-threaded loop: the reader's first slot was the writer view's. That
  path writes a shared counter. Readers now try eight neighboring slots first.
- Reclamation ran after a number of retired blocks that grew with the pin table, which was unbounded in bytes for large
  values. It now also runs after 1 MiB.
- Of three planted faults, the model test caught two tombstones freed early. The race tests missed the third, a reclaimer
  that ignores accesses in progress, because an access is too short. `ReclaimerTest` now holds one open and catches it.

## Limits

- The engine trusts that a commit removes a row's index members before it deletes the row.
- A count at an older revision scans its range.
- A long-lived view walks one link for each later write of a key that it reads.
