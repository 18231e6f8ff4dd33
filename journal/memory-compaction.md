# Compacting the engine's memory

## Problem

The allocator released a region only when it was empty, which scattered deletions never achieve. After a random 90% of 2 million
rows were deleted, 480 MiB stayed reserved for 87 allocated. Half of those 87 were the hash table and the id table, which never shrank.
T5 asks for at most 1.5 times a fresh load, and for a mirror of at most 1.5 times the raw data; it was at 1.54.

## Options

Only the chosen ones were built. The costs of the others are computed.

| Question | Chosen | Rejected |
|---|---|---|
| Unit of release | Evacuate the least occupied regions | `madvise` on free pages: with a tenth of 200-byte rows alive, nearly nine in ten 4 KiB pages hold one, and huge pages would be split. Copying everything: at 80% occupancy the peak is 1.8 times the size |
| Finding a region's blocks | Traverse each structure and test the addresses | Walk the region: a tree node does not know its parent, nor a block its type |
| Safety | A copy is linked like a new version, and its original retired | Forwarding pointers, which every read would test |
| Row history | Move it too, relinking each version's successor | Wait for it to expire: an idle node keeps 1,000 revisions, whose versions lie in every region |
| Id table | Pack a page, as a bitmap and the present entries, once half of it is free | Leave it: 80 bytes for each remaining row. Renumber rows: every index member would have to change |
| Hash table | Merge two sibling segments below 30% each | Rebuild it in one step |
| Pinned snapshots | Pause while they retain a sixteenth of their bound | Continue, and expire them |
| Thread | The writer, after a publication and on its idle tick | A second thread, which would need locks in the allocator |

A pass begins when the free memory is a quarter of the allocated, and leaves a sixteenth. It copies at most about 0.8 byte for
each byte that it returns. Values of 1 MiB leave gaps wherever they are, so a pass that gained nothing is not repeated until as much has been freed again.
Regions now grow by an eighth instead of doubling, since a new region would otherwise look like fragmentation.

## Deleting 90%

`CompactionBenchmark 2000000`, run like the [apply driver](batch-editor.md#driver), in commits of 20 rows. Times are the writer's CPU time.

| Range of three alternating runs | 0.2.0 | Now |
|---|---|---|
| Reserved after the load, MiB | 480 | 431 |
| Reserved after the last deletion | 480 | 62-79 |
| Reserved / allocated after the idle steps | 480 / 87 | 50-52 / 45 |
| Resident memory of the process then, MiB | 819-834 | 444-449 |
| All deletions, s | 6.0-6.4 | 6.0-6.6 |
| p99 / p99.9 of a commit, µs | 127-137 / 208-242 | 153-179 / 282-351 |
| Idle calls that had work, and the longest | None | 62-142, 0.8-1.0 ms |

Compacting while deleting uses up what the [faster editor](batch-editor.md) gains. When no pass runs, the bookkeeping and the smaller versions below
cost apply up to 6%, and reads about 1%.

## Churn

`bin/revmirror bench memory`: 2 million rows with 300 MB of data, and 21.6 million replacements by keys that never return. The mirror had a fixed, pre-touched heap of
128 MiB. The accelerated run adds `--rate 1000000 --commit-rows 500`, and took ten minutes. Both ran at 325b666. MB, reserved / resident:

| Samples, one a minute in the hour | Hour: mirror | Node | Accelerated: mirror | Node |
|---|---|---|---|---|
| 1-10 | 446 / 838-842 | 527-644 / 1,524-1,995 | 446 / 791-794 | 531-952 / 1,511-2,321 |
| 11-20 | 446-461 / 852-869 | 571-642 / 1,949-2,049 | 446-471 / 794-817 | 868-952 / 2,283-2,350 |
| 21-30 | 452-461 / 865-870 | 568-652 / 1,992-2,067 | 457 / 803-807 | 885-952 / 2,319-2,425 |
| 31-40 | 457-461 / 868-872 | 568-652 / 1,992-2,063 | 457 / 807-812 | 885-952 / 2,380-2,441 |
| 41-50 | 457-465 / 869-873 | 568-652 / 2,009-2,077 | 457 / 808-812 | 902-952 / 2,423-2,486 |
| 51-60 | 457 / 873-874 | 568-652 / 2,004-2,078 | 457 / 812 | 902-952 / 2,438-2,507 |

The mirror's engine grew by about 2% in the first half and then stayed. Its process grew by 3 to 4%, mostly in that half too. The node's figures vary,
presumably as checkpoints pin views, and its heap of 1 GiB becomes resident only gradually. In the accelerated run its row history was at the bound of 256 MiB.

After the deletion that ends the accelerated run, the node stayed at 147 MB against 50 for a reloaded one: its last 1,000 revisions were bulk deletions, which
it keeps readable. The scenario now adds 1,000 small commits. With those, and `--replacements 600000`:

| | Mirror | Node |
|---|---|---|
| Loaded | 445 / 783 | 465 / 1,144 |
| 90% deleted, 90 s later | 53 / 448 | 55 / 795 |
| Reloaded (the mirror in the same process) | 53 / 464 | 50 / 591 |

## Bytes a row

| Change | Gain |
|---|---|
| `modRevision` in as many bytes as it needs, between the key and the value | 5 bytes a row below revision 2^20, 4 below 2^28, 3 below 2^36, and 1 after a restore |
| A loaded leaf ended 4 bytes into its eighth cache line; it now fits seven | 1.2 bytes a row (computed) |
| `mmap` instead of `aligned_alloc` | 53 MB of resident memory on 4 processors, 82 MB on 32 |
| Discard the pages that each loading thread had prefaulted | Not measured alone |

The first guess was that discarding a region's pages before `free` would do. It missed the spare regions and the loader's own table. Freeing a
large block also raises glibc's thresholds for returning the rest of the process's memory, which is the likely reason that its arenas shrank by 44 to 52 MiB.

The fleet's 20 million rows have 2,957 MB of data. Resident MB of `shell --mirror` with `-Xmx128m`, 33 to 48 s after its start, one run each:

| Processors | 0.2.0 | Now |
|---|---|---|
| 4 | 4,500 (1.52 times) | 4,416 (1.49) |
| 32 | 4,593 (1.55) | 4,479 (1.51) |

The engine is 1.38 times the data, and the rest is the JVM. A mirror of `bench fleet`, with its load generator and a default G1 heap of at least 256 MiB, had
4,511 MB on 4 processors (1.53), and a passive one 4,636 (1.57). **So T5's 1.5 holds only with a small heap.** Not built: blocks aligned to 4 bytes (2 bytes a
row, but the address no longer fits a version's link), 32-bit pointers (over 6 bytes, but at most 32 GB), and a fuller hash table (2.7 bytes, but longer probes).

## Planted faults

| Fault | Caught by |
|---|---|
| The successor of a moved historical version is not relinked | jcstress, `CompactionTest` |
| A moved version is freed at once | jcstress never ends, so `JcstressTest` now has a timeout |
| The reclaimer ignores accesses in progress | Three jcstress tests. The older race tests [had missed it](engine-layout.md#faults-found). |
| Trees are not moved | `CompactionTest` |
| A replaced id page is freed at once | No race test: a reader uses a page for two instructions. `RowTablesTest` was added for it. |
