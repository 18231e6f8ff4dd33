# Page faults on the write path

## Problem

A writer sent 1,000 values of 2,000 bytes a second to three nodes with 20 million rows. Almost every second had one commit of
16 to 19 ms, and p99 was about 10 ms, before any checkpoint began. Once a compaction had freed memory, p99 was 2 to 5 ms. The
engines had been growing by 2 MB a second, which is one huge page.

The VM returns free memory to its host (balloon free page reporting). A C program that touched huge pages measured:

| Memory | Threads | Time | For one huge page on one thread |
|---|---|---|---|
| 600 MB, free for 12 s | 1 | 1.92 s | 6.4 ms |
| 4,400 MB, long free | 8 | 2.13 s | 7.7 ms |
| 4,400 MB, freed a moment before | 8 | 0.13 s | 0.5 ms |

An engine grows with inserts, while row history fills, and while a checkpoint pins a view.

## Options

| Option | Verdict |
|---|---|
| Small pages for new regions | Not built. A mirror that loads from the stream would have no huge pages. |
| Populate each region when it is allocated | Not built. The writer would stall for sixteen pages at once. |
| Populate 2 MiB ahead of the allocator, and both ends of the next region, on another thread | Chosen. It costs up to 6 MiB of resident memory for each of an engine's two allocators. |

A loop allocated 20 KB each millisecond for 4 s, after another process had taken the recently freed pages. Three alternating runs:

| | Stalls over 1 ms | Their sum, ms |
|---|---|---|
| Before | 35, 12, 37 | 442, 71, 219 |
| With `RegionPrefaulter` | 7, 0, 0 | 37, 0, 0 |

That other process was sized wrongly and took tens of gigabytes, so these runs had more memory pressure than intended.

**No end-to-end gain was shown.** On a small cluster that had just been restarted, p99 was 4.2, 4.2 and 5.0 ms before and 4.4, 4.9
and 3.0 ms after. The kernel presumably had the previous run's pages to give out. One pair under the memory pressure had a p99 of
9.5 ms on both sides. The 20 million row case was not repeated with the same writer.

The thread makes no measurable difference to a cold load of 20 million rows: 6.8, 7.8, 7.5 and 7.0 s with it, and 7.6, 6.6,
7.2 and 6.8 s without.
