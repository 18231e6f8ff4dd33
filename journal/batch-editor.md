# Editing the trees in groups

## Problem

Every node and mirror applies every commit. In a profile of the fleet on separate machines, the engine was 35% of the thread
with which a mirror follows the stream. A random insertion took 4.5 to 5 µs, so 200,000 rows a second would fill that thread.
The trees were 70% of it. Each edit was searched twice, once to prefetch and once to verify, and its leaf was rebuilt through the heap.
Each change was parsed twice, and allocated 180 to 750 bytes. [Apply cost](apply-cost.md) has the earlier tuning.

## Roofline

Measured in C on this processor: 12 to 26 ns for an overlapped miss, 42 to 84 ns for eight adjacent lines, and 126 to 245 ns for a
cold copy of 1 KiB. The lower figures are for 256 MB and the higher for 4 GB. In each of two trees, a random insertion reads two
cold nodes, writes two, and probes 6.5 id entries and row keys. With perfect overlap and no instructions that is 0.8 µs in 256 MB
and 1.5 µs in 4 GB. The row itself adds what a plain update takes, about 0.5 µs.

## Design

`ChangeWindow` parses 128 changes once, across batches. `TreeEditor` takes up to 64 edits through three phases: one search in
lockstep, the edits, and then the splits and merges.

A prototype split and merged at once. It had to verify each route, validate a leaf's result by the leaf's address, and
defer all frees so that no address was reused. Postponing the splits makes all three unnecessary: routes cannot change, and a stamp tells
whether the group has edited a leaf. It also replaced the separate buffer for ascending keys.

For a group to span batches, `applyBatches` returns each batch's digest instead of calling back with a view. A member counts in
the digest when it is queued, and is taken out again if its edit had no effect.

## Results

CPU time of one thread, on a 32-core AMD EPYC VM that ran only these comparisons, four at a time. The builds share a JVM and take turns
on the same batches; a speed-up is the median of 21 paired ratios. A move changes a row's index entry. Small commits have two rows,
and the fleet's mix has one row in six that edits a tree. "Cold" evicts the core's private caches before each batch. There are no concurrent readers.

With 20 million rows, the range of three runs:

| Workload | Argument | 0.2.0, µs a row | Now | Speed-up |
|---|---|---|---|---|
| Updates, 10 commits | `update:2:10:1` | 0.52-0.54 | 0.46-0.48 | 1.12-1.16 |
| Fleet's mix, 5 commits, cold | `fleet:2:5:1:cold` | 2.00-2.13 | 1.64-1.75 | 1.16-1.24 |
| Fleet's mix, 50 commits, cold | `fleet:2:50:1:cold` | 1.51-1.52 | 1.19-1.26 | 1.25-1.30 |
| Replay of the mix, 8 batches of 3 commits | `fleet:2:3:8` | 1.35-1.38 | 1.05-1.09 | 1.27-1.30 |
| Moves, 10 commits | `move:2:10:1` | 4.64-5.00 | 3.37-3.64 | 1.33-1.44 |
| Bulk moves | `move:312:1:1` | 4.51-4.85 | 3.35-3.43 | 1.31-1.41 |
| Bulk insertions, random keys | `insert:312:1:1` | 4.79-5.13 | 3.59-3.70 | 1.32-1.41 |
| Bulk deletions | `delete:312:1:1` | 4.01-4.21 | 3.22-3.32 | 1.22-1.30 |
| Bulk insertions, ascending keys | `load:312:1:1` | 2.72-2.78 | 2.69-2.71 | 1.01-1.04 |
| Index build | `backfill:1000:1:1` | 1.56-1.75 | 1.05-1.07 | 1.49-1.60 |
| Moves of 2 KB rows | `wide:24:1:1` | 5.98-6.73 | 4.31-4.52 | 1.38-1.46 |
| Point read | `get` | 0.54-0.59 | 0.54-0.60 | 0.99-1.01 |
| Lookup of 10 rows | `lookup` | 2.73-2.91 | 2.73-2.94 | 1.00-1.02 |

What each change gained over the one before it, with 3 million rows, the median of three runs:

| Workload | [Compaction, smaller versions](memory-compaction.md) | Groups, one parse | Key heads | Stored digest term | Fewer prefault wake-ups | Aligned nodes |
|---|---|---|---|---|---|---|
| Updates, 10 commits | 0.95 | 1.14 | 1.02 | 1.00 | 1.02 | 0.98 |
| Fleet's mix, 5 commits, cold | 0.95 | 1.20 | 0.99 | 1.02 | 1.01 | 0.99 |
| Fleet's mix, 50 commits, cold | 0.95 | 1.30 | 0.98 | 1.02 | 0.99 | 1.01 |
| Replay of the mix, 8 batches of 3 commits | 0.95 | 1.28 | 1.02 | 1.01 | 1.01 | 1.00 |
| Moves, 10 commits | 0.98 | 1.37 | 1.01 | 1.00 | 1.01 | 1.00 |
| Bulk moves | 0.97 | 1.36 | 1.00 | 0.99 | 1.02 | 0.99 |
| Bulk insertions, random keys | 0.98 | 1.38 | 1.01 | 0.98 | 0.99 | 1.01 |
| Bulk deletions | 0.94 | 1.26 | 1.01 | 1.01 | 1.01 | 0.99 |
| Bulk insertions, ascending keys | 0.98 | 1.02 | 1.03 | 0.95 | 1.02 | 0.99 |
| Index build | 0.99 | 1.46 | 1.06 | 0.99 | 1.00 | 1.00 |
| Moves of 2 KB rows | 0.99 | 1.22 | 0.99 | 1.14 | 1.03 | 0.99 |
| Point read | 0.99 | 1.00 | 1.01 | 0.98 | 1.01 | 1.00 |
| Lookup of 10 rows | 0.99 | 1.02 | 0.97 | 1.01 | 1.00 | 1.00 |

- With a row history, as on a node, the mix gained 1.18-1.27, insertions 1.34-1.41 and deletions 1.34-1.38.
- Heap allocation is now about 700 bytes a publication, and 2 to 12 bytes a row in bulk.
- The search of branches had 20% of the samples, so comparing 63-bit key heads without branches was expected to gain over 10%. It gained
  nothing measurable on the loaded machine, and 1.02 to 1.09 on pure tree edits with 20 million rows. Those samples were probably waits for the preceding prefetches.
- Storing the digest term of values from 512 bytes on likewise showed its gain only on the quiet machine. The last two changes are within the noise.
- Ascending keys gained nothing: the editor only makes up for the buffer that it replaced.
- A random insertion takes 1.8 times its roofline of 2.0 µs, and allows 270,000 rows a second. No function has more than 13% of the samples. In the cold mix, 6,000
  transactions a second compute to 0.02 core, and replay to 470,000 commits a second.

## What did not help

On a shared machine at a load average of 30 to 90, with 3 million rows. Two copies of one build agreed within 2%.

| Attempt | Speed-up, over the workloads that edit trees |
|---|---|
| Branches of 16 children instead of 32 | 0.92-1.00 |
| Leaves of 320 bytes instead of 512 | 0.86-0.99, and 1.6 more bytes a row |
| Prefetch 12 lines of a branch instead of 16 | 0.99-1.03 with alignment, the same as alignment alone |
| Prefetch the destination of a copy | 0.89-0.99 |
| Do not prefetch the block cache | 0.97-1.00 |
| 16 pivots a round instead of 32 | 0.98-1.01 |
| A bound, not a design: edit published nodes in place | 1.10-1.14 on the fleet's mix, 1.19-1.32 on pure tree edits |

Two designs of the prototype were not built again:

- **Separators shared between the copies of a branch**, with stored key heads and a count for each child, gained 1.10 on small batches of moves and
  1.16 to 1.33 in bulk, and made lookups 4 to 7% slower at 20 million rows. A mirror does 30,000 lookups a second and, in the mix above,
  2,000 rows with tree edits. By those figures it would lose about 0.005 core and gain 0.001.
- **Ranks sent with the batch** gained a further 1.23 to 1.33. A node streams a batch before it applies it, so it has no ranks to send.

## A fault

The first version summed each batch's digest from its changes, and forgot that dropping an index removes its members. The data was
right, but replicas that grouped batches differently reported a mismatch. The engine's new test had no catalog change inside a group; the
simulation found it in a third of its seeds. Both `EngineApplyTest` and `EngineModelTest` now compare each returned digest with a recomputed one.

## Driver

```sh
bin/revmirror version   # builds the libraries
java --enable-native-access=ALL-UNNAMED -Xms2g -Xmx2g -Dslices=21 -cp 'engine/target/test-classes:.build/revmirror/lib/*' \
  io.revmirror.engine.benchmark.ApplyBenchmark 20000000 fleet:2:5:1:cold,insert:312:1:1,lookup OLD_ENGINE_JAR engine/target/classes
```

`-DhistoryRevisions=100` keeps a row history, as a node does.
