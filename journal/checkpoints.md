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

## The commit tail during a checkpoint

Five nodes with a million rows shared 8 vCPUs and one disk (ext4 without a journal, mounted with `discard`), on a machine with a
load average of 55 to 135. A mirror committed 1,000 values of 2,000 bytes a second, and the store compacted every 8 s.
One node's log write and sync in µs, over three runs:

| During | p50 | p90 | p99 |
|---|---|---|---|
| No background job | 308 to 374 | 459 to 646 | 1,676 to 2,369 |
| A checkpoint | 334 to 470 | 872 to 1,585 | 3,092 to 5,622 |
| Deletion in steps of 8 MiB | 335 to 394 | 647 to 1,041 | 4,201 to 7,048 |
| Prewriting (one run had enough samples) | 327 | 652 | 1,522 |

Commit p90 rose from 1.2-1.5 ms to 6.0-8.2 ms in the first second of a checkpoint, far more than the sync's. So the disk was the
smaller part, contrary to my guess. The rate limit counted compressed bytes and was above what one thread can encode, so every node
used a whole core at the same time.

Four variants alternated within one run, five checkpoints each. Commit latency in ms over the whole 8 s:

| Variant | p50 | p90 | p99 |
|---|---|---|---|
| Rate limit only | 1.0 | 3.5 | 8.3 |
| One chunk every 25 ms | 1.1 | 3.4 | 7.8 |
| The same, with a 200 µs scheduler slice for the nodes' loops and log writer (commit d66c158, removed) | 1.3 | 4.0 | 11.0 |
| The same, yielding the processor after each 128 KiB instead | 1.2 | 3.6 | 11.9 |

Separate runs had suggested that the short slice halves p99 during a checkpoint (15.5 and 11.3 against 6.9 ms). Alternating
did not confirm that, so it was probably the machine's varying load.

Pacing was kept although its gain here is within the noise. It bounds what a checkpoint takes from a machine that is nearly
saturated, as with 60 local mirrors, where p99 had doubled for 2 s at each checkpoint. A write now lasts a third of the time since the
previous one, at most 30 s. `compact` and `backup` wait that long too, and a loading mirror has up to 90,000 more commits to replay.

Not built then: [staggering](synchronized-stalls.md), because a node that starts later pins its view longer and offers the snapshot later; and recycled files.
Deleting in steps of 1 MiB had a sync p99 of 2.0 ms in one run, but was no better in a C model (4.2 and 5.2 against 4.4 and 3.3 ms),
so the step is unchanged.

## Spacing by the log rate

A checkpoint every eighth of the data rewrites a growing store about ten times. A load of 20 million rows wrote twice the log's bytes that way, and from 25,000
transactions a second the nodes wrote without a pause. That also made their checkpoints differ: a slow node skipped requests, or finished the last one 22 s after the
others, because it first had to complete an obsolete one. Meanwhile it could serve no download.

Two costs pull against each other. By `CheckpointCost` on 3 million fleet rows, four runs on a busy machine:

| Part | ns a row |
|---|---|
| Delimiting | 110, 66, 59, 55 |
| Encoding, with zstd and SHA-256 | 865, 722, 669, 633 |
| Bare zstd level 1 on the same chunks | 573, 485, 440, 407 |
| Bare SHA-256 | 47, 38, 37, 36 |

So a checkpoint costs 5 ns for each byte of data, within 1.6 times its bound, and replaying costs 15 to 28 ns for each byte of log. One checkpoint cannot get much cheaper:
a faster zstd level would enlarge the snapshot, whose size bounds a fleet's cold start, and all replicas must write identical chunks. Reusing unchanged chunks fails under
scattered updates, which touch each of them. Neither was built.

| Rule | Checkpoints' CPU time, by calculation | Longest log | Verdict |
|---|---|---|---|
| An eighth of the data | 40 ns a log byte, twice the applying | 375 MB at 20 million rows | Before |
| Half of the data | 10 ns | 1.5 GB, even at 6,000 transactions a second and long after a load | Rejected: every cold mirror would replay up to 23 s |
| **A tenth of a core, between those two** | At most the larger of 10 ns a log byte and a tenth of a core | 375 MB up to 7,500 transactions a second; 1.5 GB only while the rate lasts | Kept |

- The rule uses the rate of the last second, so a checkpoint follows 3 to 5 s after a job. That needs a timer, so the trigger left the batcher for the leader's tick.
- The price is a longer replay while the rate lasts: by those figures 19 s at 25,000 transactions a second, and 43 s at the worst moment of an import of 20 million rows.
- A node near its disk quota writes checkpoints at revisions of its own. The leader now asks at three quarters of that log size. A first version asked at an eighth of
  the quota. On machines with a quota of 3.4 GB that was every 420 MB, so a load of 20 million rows still wrote nine checkpoints, and two nodes skipped one.
- A node stops pacing once a download holds the revision that it is writing. Abandoning an obsolete write was rejected: a node that is always slower would never finish one.

[Large stores](large-stores.md) has the measured effect.

The wider spacing had a fault that another measurement found. A write is paced over a third of the interval, after a delay of up to another third, and its view keeps the old versions meanwhile.
At 100,000 transactions a second on 400,000 rows, a view expired in one of about ten runs; the retry then chose a revision of its own. A write now stops pacing at a third of that memory bound.
