# The flat commit

## Problem

`bench fleet --mirrors 8 --read-rate 1000` peaked at 46,000 transactions a second on 32 cores. 0.4.0 had reached about 70,000, and the target is a capacity of 120,000.
The leader's core loop was saturated, at about 11 µs a commit.

## Roofline

120,000 transactions, 12,000 direct writes and a tenth of retries leave each single thread 7 µs for a commit.

| Thread | What it cannot avoid | Bound | Measured on 32 cores, at 96,000 a second |
|---|---|---|---|
| The leader's core loop | 12 cache lines from another core and 8 table slots, with overlapping misses; six copies of 400 bytes; four sends for each of 1,100 batches a second | 2.5 µs | Hidden by its polling; see below |
| Its client loops, four | Two row lookups, four JSON scans, one packet in and out | 6 µs, shared | 13 µs, 46% of the busiest |
| The engine worker of every node | Two rows and 0.7 index entries: about 15 cache misses, overlapped | 1.5 µs | 5.2 µs, 55 to 62% |
| The loop of every mirror | The same apply, and an eighth of the commits | 2.5 µs | 6.1 µs, 65% |
| The leader's link | 366 bytes to each of four followers | 147,000 a second at 215 MB/s | Loopback |

## What was built

| Step | Idea |
|---|---|
| Spliced outcomes | A retry overtakes the queued commits of its session. Each of those then decoded its `OutcomeBlock` twice and encoded it again, on every node and twice on the leader. Now the bytes around an insertion are copied. |
| One window | The leader records a commit in the `ConflictWindow` when it accepts it, and the end of its term unlinks what was not applied. That replaces the searches of the row overlay, the entry window and the layers. |
| Flat changes | The evaluating thread builds `EncodedChanges`, `ChangedPositions` and `ReadHashes`. The revision of an inserted row is written during the copy. A hash proves only that a read is unchanged; any match leads to the exact search. |
| Overlays on demand | A scan or a count merges the pending commits into the overlays. A point read finds the pending commit through the window, because a few percent of all preparations are outdated, and would otherwise build the overlay for every batch. |
| Locked hashes | A counting filter proves that a commit meets no retry lock. |
| Bookmark | A search for an outcome continues from the last insertion. |
| Grouped hand-off | The core loop takes all waiting requests at once, and loads their objects in two passes, so that the misses of different requests overlap. A prefetch of one commit at a time had [failed](commit-cost.md#what-failed). |
| Cheaper retries | Grants share one timer, and locks are compared with the flat positions. |
| Budget units | A connection charges the node's shared budget in units of 16 KiB. |

## Results

`journal/drivers/measure-fleet-capacity 45000,70000,100000` on 32 otherwise idle vCPUs (AMD EPYC), three runs of each version in turn. No answer was wrong.
In the first pair the host withheld 453 and 74 s, and in the others under 5 s. The first phase includes the warm-up of the JVMs.

| Version | Offered | Committed a second | p99 (ms) |
|---|---|---|---|
| ae25e1a7: spliced outcomes | 45,000 | 30,123, 47,620, 48,177 | failures, 557, 712 |
| | 70,000 | 36,445, 56,341, 55,709 | failures |
| | 100,000 | 42,007, 54,502, 50,950 | failures |
| 33f8fd15: all steps | 45,000 | 47,139, 44,991, 44,992 | 459, 7.1, 7.7 |
| | 70,000 | 69,963, 70,047, 69,918 | 92, 11.1, 9.1 |
| | 100,000 | 81,917, 93,032, 96,458 | failures, 1,019, 576 |

So the outcomes explain about 10,000 of the 24,000 that 0.5.0 had lost; its 46,000 come from another series. The rest was not isolated.
The candidates, such as its larger `LockTable` and the search for range deletions, are on paths that the later steps removed.

### Each step

`LeaderCostTable DIRECTORY 600 100000` on six cores of a busy machine, three rounds over all versions in turn. 16% of the transactions conflict. The host's load moves every figure by about a tenth,
and the loop shares its core, so its caches are colder than on 32 cores.

| Cumulative step | The leader's core loop, µs for each transaction | Both followers' |
|---|---|---|
| 10a9ea1c | 14.2, 17.3, 17.0 | 8.0, 10.1, 10.7 |
| Spliced outcomes | 14.9, 16.0, 15.3 | 7.8, 9.4, 8.7 |
| One window, flat changes, overlays on demand | 12.9, 12.4, 11.5 | 7.8, 7.6, 6.8 |
| Locked hashes | 12.0, 12.3, 12.0 | 7.9, 8.2, 8.0 |
| Bookmark | 10.4, 10.4, 11.2 | 6.8, 6.6, 7.3 |
| Grouped hand-off | 10.0; a leader change ended two runs | 7.0 |
| Cheaper retries, budget units | 9.6, 8.9; a leader change ended one run | 7.1, 6.4 |

The locked hashes alone show no gain here, although their profile lost a tenth: retries still met their own locks, which the last step corrected. The gain of the grouped hand-off rests on one run.

Those leader changes came from the rule for slow leaders. It spares a leader that is 70% busy, but counts no socket calls, whose share has grown. With a limit of 50%, one of six further runs had one,
and another reached the driver's timeout on the contended cores. The other four took 8.4 to 9.3 µs.

### Beyond 70,000: the target is missed

`measure-fleet-capacity 80000,100000,120000`, on a later commit that also has the client's adaptive windows and its batched first attempts. The host withheld 3 to 83 s of each run. Every phase had failures, and no answer was wrong.

| Batches are at least | 80,000 offered, from a cold start | 100,000 | 120,000 |
|---|---|---|---|
| 0.9 ms apart | 59,116, 69,977, 71,222 | 73,936, 81,919, 84,568 | 82,795, 86,213, 89,058 |
| Up to 2 ms apart under load | 66,493, 66,341, 71,780 | 79,876, 87,502, 83,559 | 83,247, 80,737, 86,829 |

The nodes had no AOT cache, except in the last run of the second row. We expected the wider spacing to save a tenth of each loop. It did not, and was removed (commit "Space batches further apart at a high commit rate").

The peak is below that of 33f8fd15, though the two were not alternated, and this series begins in overload and never leaves it. Full windows hold about 1,900 transactions instead of about 1,000, so 17 to 27% conflict
instead of 15%, and 4% below the capacity. A conflict costs the core loop a second request and about 8 µs of lock handling. At 80,000 offered, with 27% of conflicts, requests wait 14 ms for that loop, so it is again the bottleneck. No other loop exceeded 66%.

What stood in the way, in the order in which we meant to try it. [The next measurements](peak-rate.md) found otherwise.

1. **Retry locks.** They were 45% of the pipeline's profile before the last step, in sorted sets, map entries and queues for each range. A first conflict on a key that has no queue could be answered without a lock.
2. **Sends.** The loop copies and sends each batch once for each follower, which took a tenth of its profile with two followers.
3. **The mirror's loop** applies all commits and also drives its own. By its slope, it would be about 75% busy at 120,000.

## What was kept, against the design

| Structure | Why it is not in the one window |
|---|---|
| `IndexEntryUpdateWindow` | Updates within an entry are not replicated. In `fleet` they are about as many as all other changes, so they would almost halve the history that a leader can validate, and a bulk update would evict it. A second instance of the same class costs the same for each record. |
| `RemovalWindow` | It records nothing until a revert runs. A flag in the window would make each of a revert's commits pass over all changes of its spaces, [which is what it avoids](bug-revert-slow-beside-etcd-writers.md). |
| `PendingChanges` | It is now a list of commits. Rows and counts need values, which the window does not hold. |

## Wrong guesses

- We expected the one window to give most of the gain, as the prototype suggested. It gave a fifth. The prototype had no retry locks, whose check read every object that the flat form avoids, so the cache misses only moved there.
- A profile attributed 6% to a `HashMap` of 16 sessions, and 4% to a method that never ran. Both were misses on the window's table, in inlined code. Profiles of this loop need `-XX:CompileCommand=dontinline`.
- `bench fleet` on six cores collapses at 15,000 a second, so its profile shows only overload and compilers. `LeaderCostTable` saturates a leader there, because its clients have no mirror.

## Tests

`ConflictLogModelTest` checks each commit and each conflict against a plain list of the committed changes. Its histories have term changes, restarts, ranges, index
entries, prefix deletions, a unique index, builds and drops, workers, unpublished batches, and a window so small that it evicts pending commits.

Before the old structures were deleted, 300 of those histories ran on both validators, with a large window and without retry locks. All 300,000 replies and all final history hashes were equal.
With retry locks, 45 of 200 histories diverged, and both satisfied the model. A conflict names one of the changes of its revision, and the two validators need not select the same one, which then decides what is locked.

Of eleven planted faults, the test caught nine. The two others, a read of an index whose drop is pending and a truncation below the evicted records, led to a further rule in the model and to a case in `ChangeRingTest`.

## What it costs elsewhere

- A record of the window has 24 instead of 22 bytes of header, for a fingerprint of its hash.
- The client loops spend about 0.8 µs and 900 bytes more on each commit.
- The leader records a large commit before it proposes it, instead of after applying it.
- The node's budget does not see up to 16 KiB of each connection's requests.
