# Partial mirrors: where the library refuses

## Problem

The engine of a partial mirror holds a projection, and knows no keyspace ([keyspaces](keyspaces.md)). To it, an unmirrored row is an absent one, and
an unmirrored index does not exist. A missing deny row grants access, so every path from an application to that engine must refuse such questions, including paths that are added later.

## Where the check is

Compared by reasoning. Only the last was built.

| Option | Outcome |
|---|---|
| In each method of `DefaultView` | Transactions read the base view below it: for updates, overlays and the merge of a typed `put`. Each new method must remember the check. |
| In the engine's view | Nodes, the cache writer and the digest use the same views, and every full mirror pays a branch for each key. |
| A wrapper around the view, for partial mirrors only | Chosen. `ScopedView` implements `RowSource`, so a new abstract method does not compile without it. A full mirror pays one null check for each view. `ReplicaView` is package-private. |

The wrapper cannot protect an answer that is derived from the *catalog*, which is filtered too. Those needed their own decisions:

| Question | Decision | Why |
|---|---|---|
| An unknown index name | `OUT_OF_SCOPE` | It may exist outside. Sending all names would show a limited certificate other tenants' indexes. |
| `listIndexes()`, `getChanges(Table.RAW)` | They fail; `listIndexes(table)` and `findIndex` are new | A shorter list reads as "there is no other". |
| A typed write, if a wider or foreign index may read a member that the mapper omits | It stores all members, as while a mirror loads | Otherwise the index misses the row on every *other* client. The test shows that it does. |
| A bulk job | It assumes a unique index | Reading the catalog from a node would bring in the build positions of other indexes, which are keys of other rows. |
| Schemas | `OUT_OF_SCOPE` | The stream has no prefix entries. |

Typed reads at first skipped the checks that concern an index outside the scope, so a partial mirror could decode a row that a full one rejects. They now [refuse it](keyspace-disclosure.md#typed-reads).

## Following

- **Own commits.** A commit is completed from the stream only if all its writes are in scope. With one delete outside, the stream's count of deleted rows was 0 instead of 1.
  A commit that changes nothing has another's revision, so a partial mirror also demands that revision, instead of relying on its session's demand.
- **Probes.** A copy may jump over the probed revision. It then compares only the digest, with that of the preceding state. Comparing the whole reply failed 2 of 12 simulation seeds.
- **Hedging.** Two nodes end their advances at different revisions. Without rebasing the overlapping one, each of 20 hedged waits caused a reload.
- **A missing keyspace** is known only from a probe, which follows a quorum read; a lagging node may refuse the stream of a new keyspace. The mirror then stops dialing,
  because 1,000 mirrors would otherwise open 20,000 connections a second. It keeps probing and keeps its copy.
- **The cache.** Two scopes have the same masked history hashes, so the hash chain cannot tell their logs apart. A crash between the first log of a new scope and its first snapshot would
  replay that log on the old snapshot. The log's name therefore has a hash of the scope. In a manual test, a full mirror continued the directory of one of 0.5.0, and a mirror of 0.5.0 discarded that of a partial mirror.

## Do the tests fail?

Each line disables one check.

| Mutation | Detected by |
|---|---|
| No check of keys | The simulation, in 6 of 6 seeds |
| A listener misses one batch in 50 | `P13Scope`, in 3 of 6 seeds |
| No check of indexes; typed writes trust the catalog; every commit is expected in the stream | `PartialMirrorTest` |
| The cache ignores the scope; a peer ignores the identity; no rebasing | `PartialMirrorSyncTest` |
| No demand for the revision of an own commit | No simulated scenario, because hedging fetches it. `StreamedOutcomesTest` asserts the demand. |

They all missed a wrong refusal: a count by key inside the scope failed after the transaction had written outside it, because the overlay read the stored row of every written key.
The simulation reads only before it writes. A test now runs random bodies on a full and a partial mirror, and compares them.

## One mirror of 2.5% of 20 million rows (T15)

`drivers/time-partial-mirror DIR PORT 20000000 6000 --passive-mirrors 1`, and `PartialMirrorTable` beside the same load: one node, 6,000 transactions a second, and the keyspace `devices/0`
with 500,000 rows and no index. Every transaction writes a device, so it changes 375 times a second. **The machine had a load average of 55 to 145 on 32 cores.**
The mirror had two of them at a raised priority, but shared their caches, so all times are upper bounds.

| | Partial | Full | Target |
|---|---|---|---|
| Off-heap memory | 107 MB | About 4,140 MB | In proportion: met |
| Snapshot | 16.6 MB | 683 MB | In proportion: met |
| Stream, uncompressed | 96 to 106 KB/s | Not measured | |
| CPU of the process, cores | 0.045 to 0.054 | 0.11 | 0.01: **missed** |
| The same for a keyspace without changes | 0.022 to 0.033 | | |

The CPU time is that of wake-ups, not of data. The loop woke 265 times a second, because a node with few subscribers coalesces for only 2 ms, and applying was 14% of its time.
An idle mirror wakes 30 times a second, for ticks and probes, and 40% of that is the tick. No method stands out: at these rates the code stays in the profiling tier of C1 for minutes, and each wake-up finds cold caches.

In a large fleet the node coalesced for longer, and mirrors that share a JVM share its compiled code. With `bench fleet --rate 6000 --mirrors 2 --partial-mirrors 192 --partial-mirrors-per-process 96`
on one node and 1 million rows, each took 0.0058 core, 6.9 MB and 63 KB/s, and all 812,000 recorded reads were right. The p99 of the full mirrors' transactions was 339 ms on that overloaded machine,
with no control run. An earlier run with one full mirror reached only 4,000 transactions a second.

| Start, from the launch of the JVM | Seconds, three runs | CPU seconds |
|---|---|---|
| Cold, and 5 MB of changes after the checkpoint | 3.0, 3.1, 3.6; earlier 2.3, 2.4, 2.6 | 4.3 to 6.4 |
| The same, under the load, with 7 to 8 MB of changes | 4.5, 4.6, 5.1 | 5.4 to 6.5 |
| With an AOT cache of the application | 2.3, 2.5, 2.7 | 4.4 to 4.8 |
| From the cache directory | 2.4, 2.6, 3.1 | 4.2 to 5.8 |
| With both | 1.7, 1.7, 1.9 | 3.1 to 3.7 |
| An empty keyspace | 1.4, 1.4, 1.9 | 2.5 to 2.9 |
| Cold, from `connect()`, as the second to sixth mirror of a JVM | 0.85 to 1.2 | |

So 1.5 s is **missed** in a new JVM, and met in a warm one. A start loads 3,800 classes, and the compilers take half of its CPU time, which bounds two cores at over 2 s.

### After the work on wake-ups and on the start

The same set-up at c1571bf5, which also compresses rows. The node and the load shared two cores and the mirror had two, at a load average of 78 to 95 on 32 cores. No figure is from a quiet machine.

| | Before | Now | Target |
|---|---|---|---|
| CPU of the process, cores; in its second minute | 0.045 to 0.054 | 0.021, 0.022; the loop has 0.017 | 0.01: **missed** |
| Off-heap memory | 107 MB | 58 MB | |
| Cold start, s, soon after a checkpoint | 2.3 to 3.6 | 2.1, 2.3, 2.4 | 1.5: **missed** |
| The same, about 650,000 commits later | | 3.0, 3.1, 3.2 | |
| With an AOT cache of the application | 2.3 to 2.7 | 1.7, 1.7, 1.8 | |
| From the cache directory | 2.4 to 3.1 | 1.3, 1.5, 1.6 | |
| With both | 1.7 to 1.9 | 1.0, 1.0, 1.2 | Met |

The two columns were not alternated. The changes to the start were alternated, with 400,000 rows and an index on two cores:

| Variant | Four starts, s |
|---|---|
| Before | 2.41, 2.38, 2.45, 2.58 |
| The [warm-up that links the commit path](library-warm-up.md) begins after 3 s of loading instead of 0.5 s | 1.90, 2.15, 2.16, 2.35 |
| That, and zstd's functions are linked while the loop connects | 1.74, 2.13, 2.13, 2.01 |

An empty keyspace takes 1.0 s, all of it class loading and linking, and 400,000 rows take 0.8 s more in code that is not compiled yet. Compilers have 45% of the CPU time.
The replay of the log is the part that follows the store's size. It could overlap the snapshot's load, if the mirror subscribed once it has the manifest; that was not built.

The stream now [coalesces for 50 ms](wide-fleet.md#changes), and the loop wakes about 50 times a second. Each time it takes about 400 µs, ten times as long as in a JVM that 100 mirrors keep warm. Applying rows is a fifth of that,
ticks a quarter, and the kernel a quarter. So 0.01 core needs half the wake-ups, which leaves only the probes.
