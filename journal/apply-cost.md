# The cost of applying commits with cold caches

## Problem

Every mirror applies every commit. In the profile of one of 60 mirrors, apply took about 6 µs a commit, which would be 10 cores
at 25,000 a second. A bulk load of random keys took 8 µs a row, 38% of it waiting for row keys during the search of a leaf.
[Engine speed](engine-speed.md) had tuned only warm caches and ascending keys.

Variants ran in one JVM, each in its own class loader, and took turns applying the same batches to a million rows. Batches
held three of the fleet's transactions, and 64 MB were read between rounds to evict the caches. Other work loaded the
machine, so only figures within a line compare. Two copies of one variant agreed within about 4%.

## Transactions

| Change | Transactions a burst | Before (µs each) | After |
|---|---|---|---|
| Prefetch across batches and publish once (`applyBatches`) | 6 | 10.2, 9.2, 8.6 | 9.3, 8.8, 8.1 |
| | 48 | 4.8, 4.7, 4.7 | 4.6, 4.5, 4.5 |
| | 198 | 3.5, 3.4, 3.5 | 3.8, 3.6, 3.6 |
| Publish every 24 transactions, about 8 KiB | 198 | 3.5, 3.1, 2.9 | 3.0, 2.7, 2.5 |
| Lockstep searches, below | 24 | 6.6, 6.5, 5.9 | 6.4, 6.1, 5.6 |
| Block cache in arrays, and nodes in whole cache lines | 24 | 6.9, 5.7, 6.0 | 6.5, 5.4, 5.6 |
| All together, against 0.1.0 | 6 | 12.1, 12.0, 12.5 | 12.2, 12.0, 12.2 |
| | 24 | 7.3, 6.3, 6.7 | 6.5, 5.4, 5.6 |
| | 48 | 6.3, 5.9, 5.8 | 5.1, 4.7, 4.7 |

The guess that one publication for a whole burst would gain most was wrong: for a large burst it is slower than one for each
batch. Blocks are freed only after a publication, so a long epoch writes to cold blocks while warm ones wait.

The two halves of the allocator change need each other. Arrays alone were 2 to 7% slower, probably because the stacks of so
many exact sizes are cold themselves, and rounding alone gained 0 to 3%. Rounding costs one byte a row.

A burst has a fixed cost of roughly 40 µs, presumably for code and upper tree levels. Small bursts therefore gained nothing,
and fewer wake-ups are worth more than further tuning.

## Bulk insertion of random keys

1,000 rows a commit into a table growing from 0.6 to 1.5 million rows, with one index of 1,000 entries. The first third
includes a wave of hash table splits.

| Change | Insert (µs a row) | Delete |
|---|---|---|
| Before | 9.2, 6.5, 6.6 | 3.2, 3.2, 3.3 |
| Search both trees and their leaves in lockstep, and pass the route to the editor | 7.9, 5.2, 5.3 | 2.9, 3.0, 3.0 |
| Compute all addresses first, then load them in a loop that does nothing else | 6.4, 4.1, 4.1 | 2.7, 2.8, 2.9 |

Of the first step, the route through the branches is worth 8%. The editor verifies every step of it, so an outdated route costs
only time. The second step came from comparing with C, where 64 overlapped misses cost 16 to 19 ns each against our 50 to 70.
A load that stands in for a prefetch must retire, so the instructions between two loads limit how many are in flight.
Overwrites take 0.2 µs a row in every variant.

## What did not help

| Attempt | Result |
|---|---|
| Windows of 32, 128 or 160 changes; 64 or 128 pivots a round | No gain |
| Prefetch whole blocks before reusing them; round nodes to 128 bytes | No further gain |
| Separate address loops for hash slots and id entries as well | 1 to 2%, within noise |
| The JDK's internal `Unsafe`, as a bound | 10% faster; it needs a JVM flag |
| Key prefixes in leaves | Not built: 4 to 8 more bytes a row, at T5's limit |

## Memory under churn

A mirror had grown by 12 MB in 250 s of `bulk --cases churn`. The engine alone, under the same pattern for 21 million writes,
kept 80 MiB reserved throughout. Its allocated bytes went from 44.34 to 44.39 million, and its resident huge pages from 58 to
60 MiB by 4 million writes and no further. That process still grew by 10 MB, 8 of them outside the engine's pages. So the
engine is flat; which part of the JVM grows was not established, and the mirror's run was not repeated.
