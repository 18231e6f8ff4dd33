# Checkpoints and retention

## Problem

A checkpoint writes a gigabyte or more to the disk that the log syncs on, and all nodes write it at the same entry, so a
majority cannot hide the interference.

## Sync interval

The program of [log.md](log.md), with a second thread appending 64 MB/s to another file. Log sync latency in µs, three rounds
on a shared machine:

| Background sync every | p99 | Maximum |
|---|---|---|
| no background writes | 1,247, 1,775, 3,108 | 2,998 to 7,661 |
| 256 KiB | 2,728, 3,536, 3,579 | 7,367 to 8,959 |
| 4 MiB | 2,373, 2,577, 2,630 | 4,060 to 6,537 |
| 128 MiB | 7,648, 11,970, 12,158 | 32,243 to 40,158 |

Small steps cut p99 to a quarter. My guess that smaller is always better was wrong: at 256 KiB, 250 journal commits a second
cost more than they save. The code uses 1 MiB, which was not measured: it lies between the two good values, and a 4 MiB step
would block a disk of 250 MB/s for 17 ms.

## Decisions

- **A request during a write waits and replaces the waiting one.** Skipping it is simpler, but after a bulk load the nodes would
  be left with different, old checkpoints: one source per download and a long replay. Writing is unpaced while one waits.
- **Downloads lease on every node**, because the stream afterward may come from any of them. Leases outrank `compact`, or a
  periodic compaction could restart a reload forever. The disk bound outranks leases.
- **A new mirror is always sent to the snapshot if there is one; a mirror with data never is.** Comparing byte counts for the
  second kind would let a bulk job cause reloads.
- **Chunks are hashed when they are served.** It costs one SHA-256 pass at no more than the budget's rate, and lets a node replace
  a damaged checkpoint from memory before a restart needs it.

## A failed test

`leaseCannotHoldMoreThanTheDiskBound` first expected the log to stay near the hard bound, and found it at the normal bound. The
expectation was wrong: once the hard bound has cut the history after a lease, the lease is useless and holds nothing. The test
now asserts the exact segment count and that the subscriber gets `COMPACTED`.
