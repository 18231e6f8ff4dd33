# What stands between the burst and 300 ms

## Problem

`bench failover --burst --mirrors 40 --records 500000 --read-rate 15000 --warm-up-seconds 40 --seconds 21` should have no second with a p99 above 300 ms.
[The last trace](saturated-machines.md) blamed the run queues. With 30 mirrors on 24 cores the worst second had only 230 ms, so we guessed that a fifth fewer wake-ups would meet the target.

**The guess was wrong, the target is missed, and the product is unchanged.** No variant lowered the worst second by more than the unchanged code varies: 1,300 to 2,800 ms.

## Method

[`compare-bursts`](drivers/compare-bursts) runs one variant in each new fleet. [`burst-variants.patch`](patches/burst-variants.patch), on 4c8d3722 with that driver, has the variants and the controls.
Each line is one run on 32 cores that ran nothing else, on a shared host. The four groups had different VMs, and bases from 43dd4be0 to 4c8d3722. The burst is seconds 5 to 8, and the leader is killed at 7.

| Property | Variant |
|---|---|
| `variants=x`, `l` | No polling; only the leader polls |
| `variants=mnc` | Short time slices for all loops |
| `batch=2500` | Batches at least 2.5 ms apart |
| `share=N` | Batches 1/N of the clients' commit latency apart, up to 4 ms or `cap` µs |
| `loops=1` | One client loop on each node instead of four |
| `qn=4,qi=1000` | With 4 commits in flight, a mirror sends first attempts every millisecond |
| `floor=1` | Latency does not shrink a window |
| `nospare=1` | A queued completion starts no second virtual thread. Only a bound: a blocked one then delays the others. |
| `exclude=1` | Control: the optimizing compiler (C2) skips the generator's transaction classes |
| `transfer=1` | Control: each node is the leader for about 4 s of the warm-up |

## Variants

| Group | Variant | Host withheld, s | p99 of seconds 5 to 9, ms | Most C2 cores of the mirrors |
|---|---|---|---|---|
| 1 | **None** | 23 | 698, 963, 1,304, 1,063, 338 | 5.7 |
| 1 | The same fleet's second burst | | 239, 520, 608, 428, 20 | 1.8 |
| 1 | `variants=x` | 2 | 819, 1,244, 1,516, 1,082, 400 | 10 |
| 1 | `variants=x,batch=2500,loops=1` | 3 | 56, 45, 1,033, 951, 318 | 8.4 |
| 1 | `batch=2500,loops=1,qn=4,qi=1000` | 3 | 371, 305, 1,017, 911, 278 | 5.6 |
| 1 | `variants=xmnc,batch=2500,loops=1` | 14 | 684, 3,163, 2,674, 2,053, 1,422 | 9.7 |
| 2 | `variants=x,share=4,floor=1,nospare=1,loops=1` | 35 | 100, 146, 1,275, 1,002, 257 | 7.2 |
| 2 | `share=4,floor=1` | 10 | 211, 388, 1,360, 1,088, 368 | 10 |
| 2 | `floor=1` | 2 | 2,433, 3,219, 2,605, 1,931, 1,114 | 13 |
| 2 | `variants=x,share=4,floor=1` | 1 | 2,399, 2,248, 1,749, 1,165, 450 | 10 |
| 2 | `share=3,cap=6000` | 1 | 1,575, 2,189, 1,790, 1,301, 598 | 11 |
| 2 | `variants=l,share=3,cap=6000,floor=1,nospare=1` | 0 | 2,384, 2,458, 1,899, 1,303, 588 | 12 |
| 3 | **None**, with a flight recording | 8 | 365, 931, 1,388, 1,083, 293 | 5.7 |
| 4 | **None** | 0 | 2,806, 2,468, 1,903, 1,221, 298 | 9.1 |
| 4 | None; compares nothing | 128 | 1,642, 2,200, 2,290, 2,017, 1,277 | 4.7 |
| 4 | None; compares nothing | 238 | Overloaded before the burst: 1,556 failures and five terms | 5.9 |

No other run failed a transaction. The machine saturates with 2 to 7 cores idle. In the burst, the mirrors' loops take 6 to 8 cores under every variant, the generators 4 to 5, and virtual threads 1 to 2.
So wider batches did not make a mirror cheaper. A larger window only moves the wait to the retry locks.

`loops=1` cut the client loops' wait for a processor from 4 or 5 cores to under 2, and its runs hold most of the best seconds before the kill. Its effect on the peak rate was not measured, and it leaves the kill's second above 850 ms.

## Controls

These change the workload, so they only locate the causes.

| Group | Control | Host withheld, s | p99 of seconds 5 to 9, ms |
|---|---|---|---|
| 3 | `exclude=1` | 4 | 526, 187, 779, 555, 39 |
| 3 | `exclude=1,variants=x,share=4` | 1 | 70, 104, 656, 441, 8 |
| 3 | That with `loops=1,nospare=1` | 2 | 45, 15, 864, 552, 21 |
| 4 | `transfer=1` | 94 | 2,150, 3,251, 3,081, 2,374, 1,576 |
| 4 | `transfer=1,variants=x,share=4,loops=1,nospare=1` | 0 | 715, 392, 896, 815, 88 |
| 4 | `exclude=1,transfer=1,variants=x,share=4` | 22 | **58, 30, 236, 33, 7** |
| 4 | The same; compares nothing | 150 | 239, 825, 1,233, 1,032, 484 |

Only the run that removed all three of the following met the target, once.

1. **The generator's own code is compiled in the burst.** At 150 transactions a second, it reaches C2's threshold just then, in 40 JVMs at once. In recordings of ten mirrors, compilations that began in seconds 4 to 9
   took about 0.85 s in each, and those of the generator's methods 0.51 s. In a compilation log of three mirrors on contended cores, the library was 17% of the bytecode in those methods, so a wider
   [inlining limit](library-warm-up.md#less-to-compile) has little to gain. The library's own methods took about 0.22 s.
2. **The new leader discards its warm-up.** With 4 mirrors on 12 cores (43dd4be0), it spent 7.6 s in C2 in three seconds from the kill, and a follower under 1 s. About half of that was methods that had been
   compiled before. The largest discards were `SessionTable.findSession` (a new branch), a class check in `Batcher.proposeOpenBatch`, `Batcher.findProposalDelayNanos` and `FairQueue.selectFlow`. `WritePathWarmUp`
   has one client, one session and its own proposer, and runs neither `ClientConnection` nor the leader's `RaftDriver`.
3. **Polling and close batches on a saturated machine.** Without the first cause, `variants=x,share=4` took the two seconds before the kill from 526 and 187 ms to 70 and 104, in one pair.
   It did not lower the worst second of the real workload, and [a saturated fleet needs polling](packets.md#polling-kept-also-on-a-busy-machine).

A hot key saturates when an attempt takes over 20 ms, so each cause turns into a lock queue.

## Not tried

A node warm-up with several clients and sessions, batches in flight and the real proposer is the next step inside the product. By the controls it would not meet the target while the first cause remains.

The warm-up's failover does not take Netty's branch for a closed input (`shouldBreakEpollInReady`), so each kill discards 0.2 s of compiled code in every mirror. Little of it was compiled again within the burst.
