# A fleet's first bulk job

## Problem

In 0.5.0 a fleet's first job ran at 30,000 rows a second and raised the transactions' p99 from 8 ms to 114, 80 and 56. T10 asks for 100,000 rows a second at 1.5 times the p99.

## What the first job made the JVMs compile

Flight recordings (`jdk.Compilation`, `jdk.Deoptimization`) of one node and two mirrors on four cores, with
`bench bulk --mirrors 2 --records 500000 --rate 4000 --read-rate 3000 --warm-up-seconds 50 --seconds 10 --cases load,none`. The host withheld up to a quarter of the time, so the times only rank the methods.

| Process | First event | Discarded | Its next compilation, ms |
|---|---|---|---|
| Mirror | An index key of at most 8 bytes | XXH3, which has a branch for each class of lengths and serves every digest and batch | 837, 1,078, 1,154 |
| Mirror | Trees of different heights in one group; a branch that splits | `descendLevel`, `isOverfull` | 100 |
| Mirror | Two edits of one leaf; splits | Not compiled before: `repeatLeafSearch`, `copyPosition` | 700 |
| Mirror, rows of 2 KB | A value with a stored digest term | `createVersion` | 94 |
| Leader | A transaction beside an unpublished expensive commit | `findConflict`, `addCommit`, `submitCommit` | 1,020 |
| Leader | A mirror's progress report; a batch of 32 KiB | `handleRequest`, `deliverBatches` | 130 |

We had expected large batches to be the cause. The largest item was the length of a key, so any new table can trigger it.
Until a method is compiled again it runs in the interpreter or with profiling, for transactions too.

`SyntheticJob` has 5,000 rows with keys and values of every such length. The library's warm-up streams it once, and a node applies it once. In the next
recording of a mirror, no method of the trees or the digests was discarded. The nodes' warm-up and their training now run bulk commits beside transactions; the training had run them only in between.
