# Admission in a burst

## Problem

A fourfold burst with a leader kill failed 53,000 to 88,000 transactions on 32 cores, and the collapse began 2 s before the kill. Smaller windows and a
newest-first queue had done nothing for it in a prototype. So the first step was to see where transactions wait, second by second.

```sh
bin/revmirror bench failover --burst --mirrors 40 --records 500000 --read-rate 15000 --warm-up-seconds 40 --seconds 21
```

## The trace

[`burst-counters.patch`](patches/burst-counters.patch) (on ae25e1a7) makes every process count its queues and the CPU time of its threads, and has the switches of the next table.
This is one run of 10a9ea1c on 32 cores, which failed 91,239; a second failed 81,929. Counts include direct writes and are thousands.

| Second | Offered | Saved | Failed | In clients' queues | In flight | In lock queues | Attempt, ms | Of it the leader's queue | Cores of the mirrors' C2 | Cores of the five core loops |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | 7.9 | 7.1 | 0 | 0 | 0.7 | 0 | 4 | 0 | 4.2 | 4.6 |
| 1 | 26.6 | 12.9 | 0 | 11.6 | 1.3 | 1.1 | 78 | 38 | 13.1 | 1.3 |
| 2 | 26.2 | 9.1 | 1.1 | 26.4 | 1.3 | 2.2 | 116 | 55 | 18.3 | 0.9 |
| 3, the kill | 26.5 | 2.3 | 11.4 | 22.0 | 18.5 | 0.1 | 149 | 28 | 18.4 | 0.5 |
| 4 | 24.9 | 0.3 | 10.3 | 34.5 | 19.7 | 0 | 780 | 214 | 21.3 | 0.3 |
| 7 | 6.5 | 1.8 | 14.2 | 30.0 | 9.7 | 0.3 | 2,301 | 2,838 | 21.9 | 0.4 |
| 10 | 6.5 | 6.1 | 1.1 | 2.6 | 1.1 | 5.9 | 383 | 439 | 18.5 | 0.7 |
| 15 | 6.5 | 5.4 | 1.8 | 5.9 | 1.3 | 5.9 | 161 | 131 | 14.8 | 0.7 |

It shows five causes:

1. **The mirrors' optimizing compilers take 13 to 22 of the 32 cores** for over ten seconds. No admission rule returns those cores.
2. **A new leader opened every window.** Each node greets a client with the largest window, and shrinks it only when requests arrive. So 20,000 bodies ran at the
   leader change, and waited for up to 3 s at a cold leader with reads that old.
3. **Full windows are a queue inside the store.** 1,312 in flight made an attempt take 80 to 120 ms, and a turn on a hot key 50 to 70. Such a key gets 50 transactions a second.
4. **Refusals came from a prediction.** A client refused a call whose wait, at the rate of the last second, would exceed 2.5 s of a timeout of 10. During a failover that rate says nothing.
5. **A wait for a retry lock failed after 3 s,** only because a reply is due within 4. A retry that was late went to the end of its queue.

The saturated `fleet --mirrors 60` is the same case without a burst: its seconds with 10 to 17 cores of C2 fail, mostly by cause 5, and those with one have an attempt of 7 to 18 ms.

## Options

One run each, on one VM, without the AOT cache. The hosts withheld 10 to 61 s.

| Variant | Failed | Attempts | Attempt in the backlog, ms | Turn, ms | Longest lock queues |
|---|---|---|---|---|---|
| Slow start, no refusal by prediction, none after 3 s at a lock | 10,658 | 1.49 | 50-180 | 30-70 | 12,500 |
| That, with the nodes at nice -10 | 26,544 | 1.66 | 110-165 | 110-155 | 9,500 |
| That, and no polling | 51,801 | 1.60 | 140-490 | 140-310 | 7,600 |
| Nice -10, and windows of 8 instead of 32 | 12,487 | 1.31 | 20-50 | 15-47 | 1,400 |

**A higher priority for the nodes failed.** The mirrors then starve instead, and their part of a turn grows by more than the nodes' shrinks.

A quarter of the window kept the goodput, cut the turn to a third, and nearly emptied the lock queues. But no fixed size is right: 120,000 a second need over 1,000 in flight, and so does a distant fleet.

| What sets the size | Verdict |
|---|---|
| The share of conflicts, as first designed | Rejected on paper. One saturated key, or distance, keeps that share high at any size, so every client would end at the smallest window. |
| The leader's queue | Rejected on paper. In the second line above it was 6 to 37 ms of 110 to 165. |
| Throughput, by trying other sizes | Rejected on paper. It varies by half between seconds, so the search would outlast the burst. |
| The client's latency above its **minimum** | **Failed.** On six saturated cores every window fell to its floor, and 4,500 committed a second where full windows committed 8,000. Jitter counted as a queue. |
| The client's latency above its **mean** without a queue | Chosen: `WindowLimit`. It needs no new message. |

[The first window](client-window.md) had rejected such a rule, because its baseline either rises with the standing queue or lags a change of distance. Both happened, and `WindowLimitTest` has the cases:

- A baseline that may rise only at the floor stops as soon as the limit leaves it. After a move from 2 to 100 ms the client kept a quarter of its rate.
- Measuring it afresh at the floor was rejected on paper: one client then takes the others' queue for distance, and all climb to the full window in turn.
- So it also drifts up with a time constant of 30 s. A burst ends before that matters. In a lasting overload the limit returns to the leader's window, which is no worse than before.
- A client without waiting calls never lowers its limit, so none of this acts below overload.
- A client that is not busy gets no notice when a call waits for a hot key. Seven such calls could fill a floor of four and stop the client, so they do not count toward the limit.

The limit starts at 32 and at most doubles in each latency. That removes cause 2, and the [known stall](bug-window-exceeds-timeout.md) of a client at eleven times its link's capacity.

**Waiting calls stay in order.** Serving the newest first improves the median after a burst, but the oldest then fail, and so would the threads of a pool. A call is now refused only
when it has waited for three quarters of its timeout, and predictions are used only after that has happened. The cost is that a lasting overload is refused on arrival after 7.5 s
instead of 1.3, and that its admitted calls wait for 5 s instead of 2.5.

**The leader's shares** were rounded down to a power of two. With eight mirrors and a direct writer that gave 128 each, and capped the store at 97,000 a second. They now have three significant bits.
The unpaced share of a client rose from 20 to 25% of a core's nominal time, since each of eight mirrors needs 21% at 120,000 a second. Neither change was timed alone.

## The limit by itself

[`burst-budgets.patch`](patches/burst-budgets.patch) (on 08533764) changes the queueing budget between the bursts of one fleet; 1,000 ms turns the latency rule off. Four mirrors on six cores
of a busy machine, without the AOT cache: `spike-budgets.sh --mirrors 4 --rate 3500 --records 500000 --read-rate 1000 --warm-up-seconds 40 --seconds 18`.

| Burst | Budget, ms | Failed | Attempts | Worst second's p99, ms | p99 3 s after the burst |
|---|---|---|---|---|---|
| 1, cold | 8 | 2 | 1.38 | 4,844 | 2,926 |
| 2 | 8 | 0 | 1.30 | 2,187 | 287 |
| 3 | 1,000 | 0 | 1.38 | 5,461 | 2,301 |
| 4 | 20 | 36 | 1.45 | 7,424 | 5,658 |
| 5 | 8 | 0 | 1.29 | 2,238 | 25 |
| 6 | 1,000 | 515 | 1.54 | failed | 7,835 |

Four more bursts, with 20, 8, 1,000 and 20 ms, were overloaded from their first second and failed 11,000 to 46,000. The machine's load average was above 100 just afterward, so they compare nothing.

## Result on 32 cores

These runs also have the AOT cache and the [library's warm-up](library-warm-up.md), whose entry has four more without a failure. The burst is seconds 6 to 9.

| Run | Host withheld, s | Failed | p99 of seconds 5 to 12, ms |
|---|---|---|---|
| The burst | 66 | 0 | 9, 229, 896, 1,442, 1,360, 658, 8, 8 |
| The burst | 1,044 | 4,627 | Failures from the first second |
| The burst, without the latency rule | 264 | 8,992 | Failures from the first second |
| `fleet --mirrors 60 --warm-up-seconds 70 --seconds 40` | 12 | 3,011, against 31,631 at 10a9ea1c | 6 s and more until second 27, then falling to 32-47 in the last two |

With 8 mirrors, 90,000, 120,000 and 300,000 offered a second gave about 84,000, 85,000 and 104,000 saved, direct writes included, so overload costs no goodput.

## Shares in proportion to requests

On separate machines with 20 million rows and 25,000 transactions a second, the one direct writer committed 2,315 of its 2,500 a second, at a p99 of 3.2 s (0.5.0: 140 ms).
All 60 mirrors counted as busy, so each client had 32 of 2,048 slots. That is 2,300 a second at 14 ms, while a mirror used about five. The [smaller total](peak-rate.md) would have halved it.

| Option | Verdict |
|---|---|
| A higher threshold for *busy* | Not built. It only moves the rate at which this happens. |
| Max-min shares from each client's reported use | Not built. It needs a new field, and a client that is held back cannot show what it would use. |
| The larger of an equal share and the share of the last 250 ms of requests | Chosen. No client gets less than before, and the sum stays below twice the total. A client that is held back at a lower latency than the others grows in each interval. |

Both changes together (7190c758) against 74662e79, alternated on 21 VMs with 60 mirrors and 1 million rows. Nothing failed. Times are p99 in ms.

| Run | 6,000 a second: mirrors, bound, direct writer | 25,000 a second | Most steal on a mirror machine, cores |
|---|---|---|---|
| Before | 83, 48, 10 | 507, 49, 15 | 4.6 |
| After | 28, 25, 20 | 79, 28, 15 | 1.4 |
| Before | 40, 23, 10 | 125, 30, 769, with a leader change | 3.1 |
| After | 37, 25, 6 | 27, 14, 9 | 2.3 |

The later code had the quieter machines both times, so this shows no harm rather than a gain. A mirror's wait for its 16 slots had a p99 of 0.4 ms. The proportional share was not timed alone.

## What remains

- **The burst's own p99 is over a second.** [A later trace](saturated-machines.md) has the cause, and one run with a higher floor.
- **The saturated fleet misses its target.** The load generator takes 17 cores, and a turn 20 to 57 ms, where a hot key needs less than 20. Its warm-up left over 11,000 transactions in the lock queues,
  which drained in 45 s. A full queue of 256 still refuses. [No order of locks helps](lock-order.md).
- **That run changed its leader four times,** and the one at 10a9ea1c never. A guess: a cheaper leader with short queues is no longer 70% busy, so the slow-leader rule replaces it when it only lacks a processor.
- A fleet that is overloaded from its start never sees its latency without a queue, and fills the leader's window as before.
- [Separate machines](time-at-full-size.md) have their own entry.
