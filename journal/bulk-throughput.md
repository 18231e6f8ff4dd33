# Bulk throughput

## Problem

T10 asks for 200,000 rows a second, which leaves the leader's core loop 5 µs a row. One `BulkWriter` loading 4 million
fleet rows into three local nodes reached 69,000, with the core loop spending 10.2 µs a row and idle 30% of the time:

| Part of the core loop | Share |
|---|---|
| Applying and publishing, after the tuning in [engine-speed.md](engine-speed.md) | 44% |
| Parsing JSON for index keys | 13% |
| Other validation and encoding | 13% |
| Conflict window | 6% |
| Raft, sockets and the rest | 24% |

## Changes

3 million rows into one node, JIT warm-up included, on a 32-core VM at a load average of 40 to 100. The four variants ran
at the same time, three times. Each line adds one change.

| Change | Thousand rows/s | Core loop, µs a row |
|---|---|---|
| Before | 92, 89, 69 | 7.9, 8.3, 7.9 |
| Extract a large commit's index keys on its client loop | 97, 92, (one run did not start) | 6.7, 7.2 |
| 24 commits in flight instead of 8 | 107, 106, 78 | 6.8, 7.2, 6.9 |
| Checkpoint 8 times less often (not kept) | 106, 107, 78 | 6.9, 7.0, 6.9 |

Eight commits were exactly the two batches that the leader replicates at once, so it had nothing to validate meanwhile.
Extraction costs the client loop 1.2 µs a row, and is bounded for each request because that loop also serves streams.

We suspected the checkpoints, which rewrite the data about ten times during a load. Spacing them out saved about two thirds
of the background threads' time but gained no throughput, and it would lengthen every restart and reload.

## What remains

The target is not reached on this machine: the fastest eighth of any run was 166,000 rows/s. Half of the core loop's time is
now the engine. The next step would be to apply batches on another thread while the core loop validates against a published view.
That step, and the replacement of the extraction above, are in [core-loop.md](core-loop.md).
