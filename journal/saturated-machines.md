# Why a burst is slow on one machine

## Problem

[The burst](burst-admission.md) fails nothing, but its p99 reaches 2 to 3 s at 24,000 transactions a second, while 8 mirrors commit 70,000 at 14 ms. The saturated `fleet` also fails
transactions. The suspects were the compilers, waiters for hot keys that fill the windows, and the retry locks themselves.

## The trace

[`trace-load-change`](drivers/trace-load-change) lines up each stage of the transactions with the processor time of each group of threads. This is
[`time-slices.patch`](patches/time-slices.patch) on 9035d52c, with no variant, on 32 cores whose host withheld 44 s. The burst is seconds 5 to 8, and the leader is killed at 7.

```sh
journal/drivers/trace-load-change /tmp/burst failover --burst --mirrors 40 --records 500000 --read-rate 15000 --warm-up-seconds 40 --seconds 21
```

| Second | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|
| p99, ms | 9 | 2,301 | 3,563 | 3,488 | 3,106 | 2,718 | 1,747 | 385 | 32 |
| Mean wait for the window | 0 | 241 | 608 | 968 | 794 | 251 | 0 | 0 | 0 |
| Mean wait for a retry lock | 0 | 14 | 106 | 204 | 315 | 506 | 83 | 20 | 1 |
| Mean of all other stages | 3 | 49 | 44 | 64 | 48 | 29 | 15 | 9 | 3 |

| Cores, in the samples during the burst | Running | Waiting for a processor |
|---|---|---|
| The mirrors' event loops | 6.7-11 | 18-29 |
| The load generators | 3.9-5.5 | 7-11 |
| The mirrors' optimizing compilers | 1.7-3.5; up to 12 in other runs | 1-6 |
| The mirrors' virtual threads | 1.2-2.1 | 4-6 |
| The nodes' core and client loops | 2.5-5.5 | 4-8 |
| Idle | 4.6-5.8 | |

**The cause is the machine's run queues.** Forty mirrors apply every commit, so the burst is a million applied commits a second, nearly twice the work of 70,000 with 8 mirrors.
An attempt is about ten wake-ups, each of which then waits, and it takes 15 times as long. A hot key gets 50 transactions a second, and needs a turn of under 20 ms. Its queue
grows for four seconds, and drains in two or three. Waiters do not fill the windows: they leave them. By its rule, a window then falls to its floor of 6 transactions.

The kernel of these VMs [packs threads](latency-breakdown.md#one-machine), so about 5 cores stay idle while 50 threads wait. The bound for this machine is therefore 27 cores.
At its steady rate the fleet uses 15 to 18 of them, and the burst adds about 5 for the loops, 2 for generators and virtual threads, and 3 to 10 for compilers.
`failover` reports no `bound_p99_ms`. The bare echo's p99 stayed at 3.7 ms over the whole phase, so the delay is that of busy threads, and not of the sockets.

## What did not help

One run each. The second group had [coded values](#coded-values), and ran on another VM.

| Variant | Host withheld, s | Worst second, ms | Second 10 | p99 of the phase |
|---|---|---|---|---|
| None | 56 | Not recorded | | 1,890 |
| Time slices of 0.5 ms for all loops and virtual threads; no polling | 4 | 787 | 6 | 585 |
| Those slices for the loops; polling | 0 | Not recorded | | 2,053 |
| **None** | 44 | 3,563 | 1,747 | 2,932 |
| No polling | 1 | 3,196 | 494 | 2,433 |
| Slices of 0.3 ms on nodes and 0.6 in mirrors; no polling | 29 | 3,787 | 1,466 | 3,102 |
| Those slices; only the leader polls | 5 | 3,022 | 424 | 2,221 |
| Those slices, no polling, and a window floor of a half instead of an eighth | 12 | 2,651 | 331 | 2,035 |

- **Short time slices** (`sched_setattr`, Linux 6.12) let a waking loop preempt a compiler. The second line made us believe in them, but it did not repeat. Presumably loops wait mostly for other loops and for
  the generators, and no order shortens that. In a saturated `fleet` that switched every 4 s, an attempt's stages took 51 ms without any variant, 56 without polling, and 70 to 82 with slices.
- **Polling** takes up to 4.4 cores even on a saturated machine. Each local node has its own session, and so its own scheduling group, and a yield does not leave that group.
  But without it the nodes' stages grow by as much as the mirrors' shrink.
- **A higher floor** halved the wait for the window and did not lengthen an attempt, so here the latency rule throttles without a gain. It helped on six cores, and one run does not outweigh that.
- **More warm-up** has little left to reach. In flight recordings of three mirrors, about half of the code compiled in the burst was the generator's. Two thirds of the bytecode inlined into those methods is its own.

## The saturated fleet

`fleet --mirrors 60 --warm-up-seconds 70 --seconds 40` on a prototype from before coded values, which was not kept; the host withheld 1 s. It failed 151 transactions and kept its leader. The p99 of every fifth second was
6,552, 6,191, 4,261, 835, 168, 118, 115 and 88 ms: the lock queues fill while the mirrors compile in the warm-up, and drain by second 20. Afterward an attempt takes about 11 ms, against a `bound_p99_ms` of 7.2.
The generators take 13.5 cores, the mirrors' loops 5.2, the nodes 6.3, and 3.3 are idle.

With `-Drevmirror.warmUp=false`, coded values and the switching variants, 96 s failed 70,978. The compilers took 25 cores at first, and still 3 to 6 when the measurement began: about 10 s for each mirror in all.
That run changed three things, so it does not show what the warm-up gains, only that the fleet does not recover without it.

**A deploy cannot meet its target on this machine.** Ten restarts in 15 s need 7 cores for those compilers alone, and none is free.

## On separate machines

The same burst ran once on VMs with heavy steal, whose echo had a median of 4 ms and a p99 of 33. It failed 151 transactions, and had not drained after 12 s. The stages other than the two waits
added up to 17-22 ms before the burst, 49-60 in it, and 22-34 afterward, three fifths of it network. That includes the retries, so an attempt stayed near the 20 ms at which a hot key saturates.
Nothing there points to an idle lock or a wrong order. Only a shorter attempt helps, or [an update at the leader](updates-at-the-leader.md) in place of the read.

## Coded values

Between the two groups above, mirrors began to store values coded, and their loops rose from 4.0 to 5.2 cores before the burst. In a profile of one loop, coding took 30%.
`compare-coding`, in [`coding-modes.patch`](patches/coding-modes.patch) on 292ef68f, runs the modes side by side in one fleet. Each mirror has 100,000 reads and 150 transactions a second. One run, in ms of processor time a second:

| Values | Loop at 6,000 txn/s | At 16,000 | Reader, with its generator, at 6,000 |
|---|---|---|---|
| Not coded | 112 | 149 | 151 |
| Coded at each update | 159 | 251 | 201 |
| Coded at the load; updates stay uncoded | 123 | 177 | 205 |

At 385e59f0, which defers updates, two mirrors of each kind took 110 and 112 against 101 and 107 uncoded, 159 and 156 against 143 and 138, and as readers 179 and 174 against 142 and 137.

## Other loads, on six cores

292ef68f with five nodes and 2 to 4 mirrors, `--records 100000 --read-rate 1000 --rate 1000`, beside other load. One run each. They show no failure, but their ratios do not stand for a fleet.

| `bench` | Result |
|---|---|
| `failover --burst`: three kills and a pause | Nothing failed. The fault's second had 153 to 179 ms, and 569 for the pause. One second after the burst, the p99 was 4 to 6 ms, as before it. The killed node's return then raised it to 40-50 ms. |
| `heavy --threads 16`, 24 cases | No leader change, and no failure or refused read of another client. Their p99 more than doubled in 18 cases. |
| `degraded` with delay, stalls and suspension | Nothing failed. Seven of nine p99 ratios were below 1.5. A suspended leader gave 2.3, and a suspended mirror 15 during a stall of the shared disk. |
| Suspension twice more, with the logs in memory | 1.0 and 1.2 for a mirror; 2.0 and 1.4 for the leader, whose replacement took two terms |
| `hot --cases saturated,overload`, with the logs in memory | 2.0 attempts. **78% and 55% of 1 / latency, and unrelated p99 2.3 and 11 times.** With a latency of 0.7 ms it offered 13,800 a second to those six cores. |
| The same on the disk, disturbed by another run | 103% and 60% |
| Older versions, with the logs in memory | 0.5.0: 97% and 97%, then 82% and 66%. 591d0463: 97% and 66%. Their controls had 5 to 9 times the latency, so a regression is neither shown nor excluded. |
