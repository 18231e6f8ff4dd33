# The cost of a commit

## Problem

With 8 mirrors, 0.2.0 saturated near 34,000 transactions a second; the target is 100,000. The leader allocated about 14 KB for each, and
every node kept every batch long enough for the collector to copy it twice.

## Roofline

100,000 transactions and 10,000 direct writes leave the leader's core loop 9 µs for each commit. It must fetch about 10 cache lines from
another core, probe about 10 hash slots and copy 400 bytes six times. We estimate that at 2 µs, plus 2 µs for the system calls of 1,100 batches a second.
The loop saturates at about 60,000 transactions a second, or about 15 µs a commit, so it is still almost four times above that.

## Result

`bench fleet --mirrors 8 --read-rate 1000 --rate 25000,50000,75000,100000 --warm-up-seconds 8 --seconds 8` on 32 otherwise idle vCPUs (AMD EPYC), three runs
of each version in turn. No answer was wrong. The phases are short, and the versions also differ in the engine, the warm-up and the rules for replacing a leader.

| Version | Offered | Committed a second | p99 (ms) |
|---|---|---|---|
| fdb0fa6 | 25,000 from a cold start | 17,437, 14,054, 20,358 | failures, and a leader change in each run |
| 0fc571da | the same | 25,631, 25,797, 25,962 | 92, 1,137, 298; 6 to 20 in each second from the third |
| 0fc571da | 50,000 | 50,003, 50,091, 50,083 | 11.0, 20.4, 13.3 |
| 0fc571da | 75,000 | 50,100, 54,144, 51,572 | refusals |
| 0fc571da | 100,000 | 50,607, 58,370, 55,281 | refusals |

The target is missed. In the last two rows the leader's core loop used 96-99% of a core, its four client loops 1.5-1.7 cores together, and a mirror's loop 55-68%.

## What each change gains

`CommitCostTable` in the server's tests prints each thread's cost for a transaction. It ran once for each commit, with the arguments `DIRECTORY 100 25000`,
the server's JVM options and `-XX:ActiveProcessorCount=3`, which turns polling off. The load average was 35 to 65, so the times are rough.

| Cumulative change | Leader's client loop | Leader's core loop | Mirror's loop |
|---|---|---|---|
| 3829ba24 | 9,016 B, 9.5 µs | 4,692 B, 16.1 µs | 3,713 B |
| `PlainJsonScanner` (4ddf6ccc) | 5,565 B, 7.1 µs | 4,597 B, 15.8 µs | 3,747 B |
| Reused buffers, compact lists (b2283490) | 4,751 B, 7.3 µs | 2,959 B, 15.8 µs | 3,484 B |
| No view or temporary collections in validation (b7354234) | 4,847 B, 7.8 µs | 2,328 B, 15.4 µs | 3,500 B |
| Short-lived batches, fewer client callbacks (d33d4589) | 4,847 B, 7.4 µs | 2,409 B, 14.7 µs | 3,390 B |
| Pending index changes found by hash (1d062ad8) | 4,944 B, 8.3 µs | 2,613 B, 16.1 µs | 3,425 B |

We expected the core loop's time to follow its allocation. It did not move beyond the noise. The last change removed a tree that had 11% of the pipeline's profile,
but every thread was slower in its run.

| Other change | Evidence |
|---|---|
| Batches die young: the Raft cache keeps 1 MiB that all followers have, and the feed a ring buffer (e7370a0c) | In 30 s at 6,000 a second, 19-26 MB survived a first collection on a follower instead of 46-61, and its heap ended at 80-88 MB instead of 135-155. One run each, with the changes above, on a saturated machine. Pauses became fewer, but that run cannot show their length |
| `BurstExecutor` | With groups of 12, the executor's threads took 11.5, 11.6 and 12.3 µs instead of 24.1, 21.9 and 25.7 |
| Hashed lock queues and hot entries (eb925f7a) | Their trees were about a quarter of an overloaded core loop's profile. Not timed alone |
| Refusal after 10 ms on a saturated loop | At 75,000 offered, goodput had been 27,478 and 34,185 with 2.7-3.0 attempts a commit; now 1.7-1.8 attempts. The earlier runs also had a leader change, so this is not its gain alone |
| Checkpoints up to 10 s apart under a high commit rate | At 50,000 a second one was due every 3 s. Not timed alone |

## What failed

- **Prefetching a prepared commit** on the core loop (01473a05, removed). The prefetch took 17% of the pipeline's profile, and the first accesses that disappeared had taken about 12%.
- **A read buffer of at least 16 KiB**, so that a batch arrives in one read. It saved the followers 5% of their allocation and no measurable time. Not kept.
- We assumed that Jackson skips overlong UTF-8 in strings that it does not decode. The scanner's differential test showed at once that it rejects them.
- Open-loop runs on a shared machine collapsed even at 18,000 a second, so their profiles showed overload only. Hence the closed-loop driver.

## What it costs elsewhere

- A subscriber more than 1 MiB behind gets copies of its batches, and a new leader reads from its log for a follower that far behind.
- A value with an escaped or non-ASCII member name is scanned up to that name and then parsed by Jackson.
- After a high commit rate, a restart replays up to 384 MiB of log instead of 64.

## What remains

The core loop's profile is flat, and its peaks are first accesses to a commit's objects and to hash tables. The next design to try is a flat
prepared commit: its encoded bytes and an array of hashes, with the row overlay built only when a lookup needs it.
