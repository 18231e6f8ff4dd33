# Mirrors that fall behind a fast stream

## Problem

On 21 machines with TLS, at 45,000 and 63,000 commits a second, the slowest mirrors fell 5 and 20 s behind and refused reads. That run did not record why.
The causes below were reproduced on one machine and in the simulation. **Which of them acted on those machines is not confirmed.**

**The three changes below were all removed again,** because they [made a node with many mirrors worse](#why-the-changes-were-removed). They are 9da674c5, ad6b7d83 and 132d5dbf.

## Where the time goes

A commit of the `fleet` workload is 320 bytes of stream. At 69,000 a second, direct writes included, a follower with 15 mirrors has 330 MB/s to send before compression. Those machines sent at most 150 to 310.

| Resource | Measured | Limit |
|---|---|---|
| A mirror's loop, with 300,000 rows | 4.2 µs a commit: about 70% engine, 12% zstd and decoding, 3% TLS | It catches up at 200,000 to 400,000 commits a second. On separate machines a commit took [10 µs](time-at-full-size.md), which allows 100,000. |
| The link | A mirror that kept up received 10 to 11 MB/s of a stream of 12.3. With frames of 256 KiB, 4.4 sufficed. | Only history from the log had such frames, and that begins 16 MiB back. |
| The socket | The kernel takes up to 4 MiB before the node sees that the link is full. | That alone is a lag of 0.9 s at 4.4 MB/s. A mirror leaves its source at 0.8 s. |
| The bandwidth budget | Memory holds 0.7 s of such a stream. Beyond that a mirror was paced like a download. | The budget starts at 20 MB/s for all of a node's mirrors, and falls with any queueing delay. |

So on a link that could carry the compressed stream, mirrors fell behind, left one follower after another, and refused reads.

## Changes tried

1. A delivery of 256 KiB of small batches is one compressed frame. Only a mirror that is behind gets so much at once. It costs the node one compression for each such mirror.
2. A stream's socket has `TCP_NOTSENT_LOWAT` of 128 KiB, so the backlog stays where it can still be merged. NIO lacks the option.
3. The last 10 s of history are not paced. At 6,000 commits a second, memory already held 7 of them.

No message changed, so 0.6.0 mirrors gained too.

## Real processes

[`time-lagging-mirror`](drivers/time-lagging-mirror) on 12 CPUs of a shared machine, whose host withheld at most 1 s. Four mirrors are 30 ms away, on one link of 75 MB/s, and follow 38,500 commits a second.
The kernel uses BBR. Old and new runs alternated.

```sh
MIRRORS=3 REMOTE_MIRRORS=4 DELAY_MS=15 LINK_RATE=600mbit FAULTS="pause:1.2 pause:5 cpu:6:4 link:6:140mbit" \
  unshare --net sh -c 'ip link set lo up; exec "$@"' sh journal/drivers/time-lagging-mirror /tmp/run .build/revmirror \
  --rate 35000 --records 300000 --warm-up-seconds 20 --seconds 46
```

Cells are those of the worst mirror, in each run. The first two runs of the last column also had the rule on moves that was not kept.

| Fault | Measure | Before | Change 1 | All changes |
|---|---|---|---|---|
| The link has 17.5 MB/s for 6 s | Highest staleness, ms | 2,542; 2,564; 2,435 | 2,033 | 560; 738; 695 |
| | Seconds of refused reads | 2.4; 3.3; 2.8 | 0.1 | 0; 0; 0 |
| | Seconds until within 300 ms | 2.2; 2.0; 2.1 | 1.0 | 0.1; 0.2; 0.2 |
| | Moves of all mirrors | 23; 18; 20 | 7 | 0; 0; 0 |
| A pause of 1.2 s | Seconds until within 300 ms | 2.3; 1.5; 2.0 | 0.9 | 1.3; 0.5; 1.9 |
| A pause of 5 s | The same | 2.7; 3.9; 2.5 | 2.3 | 2.1; 1.9; 1.7 |
| An eighth of a core each, for 6 s | Highest staleness, ms | 1,779; 676; 380 | 1,580 | 625; 1,293; 455 |
| All | The other mirrors' transaction p99, ms | 14; 89; 11 | 13 | 8.1; 6.1; 17 |

After a pause, some connections carried 1 MB/s for up to 0.6 s in all versions. That is four packets for each round trip, so it is presumably BBR's probe of the round trip. It dominates the rows with pauses.

Other inputs, one run each. No run had a wrong answer.

| Input | Version | Highest staleness, ms | Seconds of refused reads | Moves | The other mirrors' p99, ms |
|---|---|---|---|---|---|
| `--rate 6000`, `DELAY_MS=2`, `link:6:24mbit` | Before | 4,021 | 3.6 | 7 | 5.9 |
| | All changes | 1,815 | 0 | 17 | 5.9 |
| `link:6:140mbit` as above, with `--seconds 14` and remote mirrors of 0.6.0 | All changes | 650 | 0 | 0 | 123, with a backlog from the warm-up |

## Simulation

`SIMULATION_MAIN_CLASS=LaggingMirrorTable bin/simulate CASE...`, with a heap of 12 GB: eight mirrors on two followers, and a stream of 20 MB/s. It has no kernel buffer, so it cannot show change 2.
Cells are the ms from the end of a pause until the last mirror was within 300 ms, for three seeds.

| Case | Before | Change 1 | Changes 1 and 3 |
|---|---|---|---|
| `NONE,40,60,8,1200`: links of half the raw stream | Not within 10 s, in all three | 2,900; 2,500; 4,500 | 1,300; 1,300; 2,200 |
| `LONG_STALLS,150,30,8,4000` | 1,500; 4,700; 4,850 | 1,700; 1,550; 1,850 | 1,050; 1,250; 1,350 |
| `JITTER_AND_STALLS,60,4,4,5000` | 1,900; 2,800; 3,250 | 1,900; 2,600; 3,550 | 1,450; 2,150; 2,650 |

With `NONE,28,30,0,0` the links are close to the compressed stream, and all three versions stay 1.1 to 1.3 s behind.

## Why the changes were removed

All runs above had at most eight lagging mirrors, which hid the cost of a compression for each. A model testing the changes gave each node one client loop and three processors,
and paused 36 mirrors with TLS for 0.5 s, beside puts of 4 KB. Cells are the highest staleness and the commit p99 in ms, 3 to 6 s after the pause, of one run each.

| Stream | Before | Changes 1 to 3 | With at most eight merged frames for each time that the connection is full (132d5dbf) |
|---|---|---|---|
| 12 MB/s | 109; 2.9 | 2,159; 65, with refused reads | 104; 2.8 |
| 20 MB/s | 102; 41 | 1,502; 430 | 1,827; 56 |

After the removal, one more run gave 104; 3.8 and 163; 133.

Once the mirrors of a loop times the stream's rate exceed the speed of zstd, they all stay behind, and so all keep needing frames of their own. The limit of 132d5dbf removed that only at the lower rate.
It also lost part of the gain: on the narrow link the highest staleness was 1,376 and 1,689 ms. That run began with a backlog from its warm-up, and failed 14 transactions.

Why 20 MB/s still failed was not measured. History from the log is also compressed for each mirror, and without the kernel's buffer mirrors get there sooner. Change 3 was never run by itself on real processes, so it went too.

The next attempt should compress each aligned 256 KiB of history once for the whole node, in memory and in the log, and test many mirrors for each loop from the start.

## What did not help, and wrong guesses

- We suspected TCP's windows and the mirror's costs for each batch. At 30 ms a mirror caught up at its processor's or the link's limit.
- A mirror that kept its source while its backlog shrank by a quarter in 0.8 s moved 2 times instead of 5 in one of nine simulated runs. Nothing else changed, so that rule was not kept.
- **Following costs no less processor time than before.** In a loaded mirror's loop, TLS, decoding and finding its own commits are 3%, 3% and 2%. The rest is the engine, its own transactions and wake-ups.
  A mirror with 600 commits a second gets nearly every delivery because it waits for one, so longer coalescing would only add latency.
- Slowing commits for lagging mirrors was not built. A transaction keeps its slot until its own mirror shows it, so mirrors that all lag slow themselves. A direct writer can still outrun them.

## What remains

A link that is too narrow for the raw stream still makes mirrors refuse reads, and catching up beyond 16 MiB is still paced.

A mirror that gets less of a processor than the write rate times its cost of a commit [falls behind without bound](bug-busy-threads-starve-mirror.md). With an eighteenth of a core, one was 8.6 s behind after 8 s at 50,000 commits a second, and current 2.2 s later.

With the changes, merging started only once the connection's queue held 1 MiB. On a share of 0.75 MB/s that is a lag of 1.4 s, which presumably caused the 17 moves above. A lower watermark for streams was not tried.

To tell the causes apart on separate machines, run `ss -tin` on the followers. Lagging mirrors that share a follower, with unsent bytes and a full congestion window, show the link. Those that share a machine, and are `rwnd_limited`, show its processors.
