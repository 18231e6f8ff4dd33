# Compressing the change stream

## Problem

A follower sends each batch to each of its mirrors: 2.2 MB/s for one mirror at 6,600 commits a second, so 165 MB/s with 300 mirrors, and several times that during a bulk job.

## Options

| Option | Verdict |
|---|---|
| One zstd stream for each subscriber | Rejected on paper: the cost grows with the subscribers. |
| One shared stream with restart points | Rejected on paper: a better ratio, but a subscriber can join only at such a point. |
| Each batch alone, once for each client loop | Chosen. The mirror asks for it, except on loopback, so older clients are unaffected. |
| Learners as relays | Not built for speed. Followers were not short of CPU or bandwidth, and each learner adds packets to the leader, whose tunnel was the busiest. |

## Measurements

By the [slot method](latency-breakdown.md#method), at 6,000 transactions a second:

| Mirrors | Median without a conflict, compressed | Raw |
|---|---|---|
| 60 | 10.9; later 8.3 and 7.9 ms | 10.9; later 7.5 ms |
| 300, on 96 saturated vCPUs | 15.4 ms | 13.9 ms |

We had guessed that bandwidth limited the 300 mirrors. It did not: packets did, and compression only added latency. Coalescing mattered more, with medians of
18.6, 15.4 and 13.7 ms for limits of 4, 8 and 16 ms. The limit is now 20 ms, which a loop reaches with 20 subscribers.

That version created a zstd context for each batch. Contexts are now reused, and a batch is compressed only if its copies on one loop total 24 KiB. Sixty mirrors at
this rate therefore get raw batches. Compression is kept for links that are short of bandwidth; on this network it was never shown to lower latency.
