# Where the leader's core loop spends its time

## Problem

The core loop took 11 µs a commit against a bound of 2.5, and limits the [peak rate](peak-rate.md). The fixes of 0.7.0 were [suspected](cost-of-0.7.0.md) of another tenth.

All runs are from a shared VM with 32 Intel vCPUs and no performance counters. [`time-leader-cost`](drivers/time-leader-cost) gives the CPU time of each thread for a transaction.
With three nodes, two versions ran at the same time on six vCPUs each, and then swapped them. Profiles are from async-profiler.

## The fixes of 0.7.0

| 500 in flight, 14% of conflicts | 0.6.0 | 43dd4be0 |
|---|---|---|
| Core loop, µs | 5.53, 5.85 | 5.70, 5.91 |
| Client loops, µs | 6.94, 7.44 | 7.63, 7.94 |
| Allocated by the core loop, bytes | 2,355, 2,355 | 2,367, 2,349 |

The core loop lost 1 to 3%, which is within the noise. The client loops lost 7 to 10% in these two pairs. No cause was found, and they are less than half busy at the peak.

## The profile

43dd4be0 under [`profile-fleet`](drivers/profile-fleet) `DIRECTORY 50000,90000` on 24 vCPUs, without TLS. The loop was 87% busy at 100,000 commits a second, so a commit took 8.7 µs.

| Work | Share | Outcome |
|---|---|---|
| Retry locks, hot entries and the exact search of 11% of conflicts | 15% | [Less with long queues](lock-queue-cost.md) |
| Evaluating outdated preparations again | 10% | [Removed](unpublished-batches.md) |
| Checking reads and recording changes in the two windows | 13% | Cache misses; see below |
| Sessions, when a commit is accepted and again when it is applied | 10% | Unchanged |
| Socket calls for four followers | 9%, and 27% with TLS in `LeaderCostTable` | [Moved at saturation](peer-socket-loop.md) |
| Copying and hashing batches | 10% | Unchanged |
| Fetching requests from the client loops | 7% | Unchanged |
| Waking the client loops, the log writer and the engine worker | 5% | Unchanged |
| Ticks, replies, Raft, scheduling and polling | 21% | Unchanged |

Samples by instruction, from `perf` and the disassembled code of an overloaded leader, show why small steps gain little. The hottest instruction, the load of a chain head, had 1.8% of the samples.
All memory fences together had 3%.

## What failed

| Attempt | Result |
|---|---|
| Prefetching the chain heads of 64 requests at once ([patch](patches/prefetch-chains.patch)) | The prefetch took 3.0 to 3.9% of the loop, and the check of the reads fell by 2.4%. The loop took 6.69, 6.96 and 6.82 µs against 6.63, 6.17 and 5.95. [An earlier attempt](peak-rate.md#smaller-options) had failed on other processors. |
| The parallel collector, to bound the cost of G1's write barriers | 5.67 against 6.05 µs in one pair, while the client loops differed as much. |
| We suspected the AOT cache's profiles, because the decisions took 4.1 µs in the run above and 1.7 in a smaller one without the cache. | That smaller run took about as long with the cache: 828 against 708 samples. The machine's load is the likely cause. |
| `bench fleet` on 12 vCPUs | It starves from about 30,000 a second, so its profiles show overload only. |

## Collector pauses

A young collection of the leader copied 6 MB and took 3 to 14 ms, in the first 30 s at 30,000 a second. The long one that we examined was all system time: the old generation grew into untouched memory while the conflict window filled.

## What stands in the way

A commit still takes over twice its bound, in many parts of 1 to 3% each. Larger steps that were not taken:

| Step | Estimated gain | Obstacle |
|---|---|---|
| Recording updates within index entries only after the first request that needs them | 3% | That request may have to be rerun, once in each term. |
| Inserting outcomes out of order without decoding a block | 3% in overload | A second form of the last block, in up to 65,536 sessions |
| A first conflict locks only the reads that have changed | 5 to 8% at 22% of conflicts | More third attempts, which only separate machines can price |
| The pipeline on its own thread | A third | [Its shared state](peak-rate.md#the-pipeline-on-its-own-thread) |
