# Large reads

## Problem

A transaction's `find` sent the key of every row that it returned, because an index entry does not change with its rows' values.
With 200 transactions a second that read one entry of 1,500 rows and moved a row, 1,987 of 2,000 failed, and so did 1,522 of 2,000
unrelated puts of that process.

## Options

Compared by reasoning. Only the last was built.

| Option | Outcome |
|---|---|
| The leader scans the range and compares `modRevision` | Costs what was read, on the core loop |
| The leader parses every row that changed under the index's prefix, and tests its entries | No state, but about 1 µs for each change of the whole table since the read revision. A queue ages the reads and so raises the cost, as in [conflict-detection.md](conflict-detection.md). |
| Replicate each write within an entry as an index change | Every mirror pays for it, and 0.2.0 mirrors cannot decode it |
| The leader alone records those writes | Chosen |

The leader derives the old and new entries of each row anyway. Those in both go into a second `ConflictWindow`, the index's *update space*.
To validation and leases it is one more space, so `find` is the same range in two spaces, and `findKeys` omits the second.

That window starts with the term, and takes at most 1 MiB from one commit, because 2 KB of arrays can have 10,000 entries that no
commit limit counts. For a read revision that it does not cover, a worker runs the first option. The first 32 rows of a transaction are still
sent as keys, or the whole backlog after a failover would go through that worker.

A row that the transaction overwrote or deleted before its query was not read. The client cuts such positions out of the update range.

## Queries between writes

Each query scanned again over the rows that the transaction had deleted or moved, and each count took the size of a `TreeSet` range, which is linear.
The overlay now skips ranges that it has found hidden, and counts in sorted runs.

## Results

One run each on a shared machine.

| Case | Before | After |
|---|---|---|
| Failures in the case above | 1,987 and 1,522 | 0 and 0 |
| `count`, `find` with limit 1 and a move, for 8,000 rows | 9.7 s | 0.4 s |
| The same with `delete`, for 16,000 rows | timed out at 8,000 | 0.4 s |

`bin/revmirror bench hot --reads find --entry-rows 1500` repeats the first case, and `TransactionBufferTest` counts the rows that the others visit.

## Left open

A range that spans entries or key prefixes is compared with every change of its space since the read revision. That pass is now charged, so a long one makes
the request expensive and paces its client. [heavy-clients.md](heavy-clients.md) moves it, and the validation of up to 100,000 keys, off the core loop.
