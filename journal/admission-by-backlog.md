# Admission by backlog

## Problem

At 20 million rows and 25,000 transactions a second, 0.6.0 once had a p99 of 1,465 ms against a bound of 64. Nearly all of it was the wait for the client's window, while the leader had three idle cores.
The suspect was [the leader's total](burst-admission.md) of 1,024, which gives each of 60 busy clients 16 slots.

## Questions for separate machines

On loopback a commit takes 2 ms, so a healthy mirror never has the 8 transactions in flight that make it share the total. Only a fleet with real round trips shows:

1. Is that total the cause, and which allocation removes the wait without hurting an overload?
2. The first runs raised this one: the leader stops at 41,000 to 65,000 requests a second beside idle cores, and most of the latency is its network. Do fewer packets raise that limit?
3. At 20 million rows, has the tail fallen against 0.6.0, and do mirrors keep reading in an overload? [Time at full size](time-at-full-size.md#the-speed-work-of-070) has the answer.

All need the 21 machines of [the main job](time-at-full-size.md#method), since the number of clients and their processors are the subject. The runs below had 1 million rows, and none had a wrong answer.

## Designs

[`window-variants.patch`](patches/window-variants.patch), on 43dd4be0, switches all processes by the wall clock. [`compare-variants`](drivers/compare-variants) groups the seconds, without the first two and the last of each slot.

| Letter | A busy client's window |
|---|---|
| a | As in 0.6.0: 1,024 over the busy clients. `a1` also turns the client's latency rule off. |
| k | Four times that |
| u | Always 512, so only the client's latency rule limits it |
| r | A bound on the requests inside the store: `a`, times the client's latency over the median time of a request in the leader (Little's law) |
| b | 1,024 over the clients with a *backlog*: a transaction that has waited for 50 ms |
| c | `b`, times the client's latency over the fleet's median |
| **d** | That of `b` for a client with a backlog, and that of `a` for the others. It came last. |

### Slow mirrors: the cause is confirmed

25,000 a second, while [`occupy-processors 55`](drivers/occupy-processors) took 55% of three of the 15 mirror machines. Three slots of 15 s for each design. Times are in ms.

| | a | a1 | r | u | b |
|---|---|---|---|---|---|
| Mean wait for the window | 158 | 166 | 24 | 6.0 | **0.6** |
| Clients with a backlog | 13 | 17 | 6 | 1 | 0 |
| Mean wait for a retry lock | 80 | 41 | 43 | 49 | 84 |
| Commits a second, of 27,500 offered with the direct writes | 25,600 | 25,400 | 26,600 | 26,900 | 26,900 |

The twelve slow mirrors had the backlog. `a1` shows that the 16 slots held them back. We had guessed at the latency rule, whose floor is then 2.

**This run does not compare p99s.** After 90 s the leader's host began to withhold 1 to 2.4 cores. The hot keys saturated, and stayed so under every design, with over 1% of the transactions failing.
Without the window's wait, the tail of a fleet with many slow mirrors is the retry locks'.

Transactions that wait for a retry lock do hold slots, but at most 7: those that were sent before their client was busy get no notice. That is almost half of 16, and does not matter with a larger window.

### Overload: the total must stay

50,000 a second, above that leader's limit, with four mirrors 30 ms away. Two slots of 10 s for each design, in the order a, b, u, c, k, r.

| | a | b | u | c | k | r |
|---|---|---|---|---|---|---|
| Commits a second | 49,500 | 50,500 | 42,900 | 45,400 | 43,900 | 47,700 |
| Conflicts a second | 15,300 | 15,700 | 23,600 | 16,700 | 21,400 | 17,800 |
| An attempt's median, ms | 20 | 23 | 67 | 23 | 52 | 23 |

More in flight only ages the reads, and the leader spends its time on conflicts. `c` and `r` each followed a large window, and paid for its lock queues; the second slot of `c` reached 49,000.
In a second overload, on a slower leader, `a` and `b` committed 30,100 and 28,000, and then 36,100 and 32,800, in four slots of 15 s each. All 61 clients had a backlog, so the two computed the same windows. We have no explanation but noise for that difference.

### Cases that tell the designs apart no more than noise

- **Quiet hosts at 25,000:** the wait for the window was 0.2 ms with `a`. By a wrong option, that whole run had only `a`; its six groups of slots had a median second of 49 to 85 ms. That is the noise.
- **Four mirrors 30 ms away at 25,000:** the wait was 0.1 to 0.2 ms under all six designs, since those mirrors' many requests earned them a proportional share. The median second had 156 to 209 ms, against a bound of 72.
  That tail is their retries: [a slow client gets no retry lock](slow-lease-holders.md), to protect the others. 327 of their transactions ended with `CONFLICT`.
- **The burst,** with 30 mirrors on 24 of 32 cores, and eight bursts after a first one: the worst second had 143 and 158 ms with `a`, 163 and 199 with `b`, 233 and 204 with `u`, and 179 and 177 with a floor of a half.
- **A hot entry,** in three alternated runs on 12 shared CPUs of `bench hot --mirrors 10 --rate 2000 --records 200000 --read-rate 2000 --reads count --entry-rows 1 --seconds 8 --warm-up-seconds 20 --cases overload,saturated,overload,guarded`. Every case had 2.0 attempts, and guarded writes kept their rate.

  | Share of 1 / latency | a | b |
  |---|---|---|
  | Saturated | 0.99, 0.92, 0.98 | 0.95, 0.98, 0.88 |
  | Ten times the load, cold | 0.61, 0.53, 0.63 | 0.72, 0.49, 0.57 |
  | The same again | 0.86, 0.88, 0.83 | 0.95, 0.92, 0.87 |

### Just below the peak: a real trade-off

In [the first run at full size](time-at-full-size.md#the-speed-work-of-070), `b` removed the window's wait at 50,000 a second, and the p99 stayed: an attempt rose past the 20 ms at which the hot keys saturate.
A queue before the window delays no turn on a hot key, and one inside the store delays them all. So we built `d`.
[`backlog-variants.patch`](patches/backlog-variants.patch), on 05b9079d, at 55,000 a second, with four slots of 12 s for each, in this order. Two mirror machines were short of processors.

| | a | b | d | d, without [the peer loop](peer-socket-loop.md) |
|---|---|---|---|---|
| Commits a second, of 60,500 offered | 55,300 | **58,000** | 56,700 | 54,900 |
| An attempt's latency, ms | **15** | 25 | 20 | 19 |
| Mean wait for the window; for a retry lock | 347; 39 | 246; 167 | 213; 128 | 342; 129 |
| The median second's p99 | failed | **2,982** | 4,383 | failed |

Queues carried over between the slots. In the quietest cycle only `d` drained the lock queues, to a p99 of 84 to 440 ms, against 1,300 to 2,200 with `b` and up to 5,100 with `a`.
But with `d` a client that stays slow loses its share whenever it has caught up, and must build a backlog again: the simulator's slow client took 1.2 s for a path of 0.6 s, and under 1 s with `b`.

## Decision

**We first chose `b` (721ec2db), and that was wrong.** Every comparison above switched designs under a standing queue, or had spare processors, and none showed its cost. Two comparisons with 0.6.0 did:

- At 20 million rows and 50,000 a second, both runs of `b` saturated the hot keys for all mirrors, at a p99 of 3.5 s. `d` had 152 and 1,369 ms. [The runs](time-at-full-size.md#the-speed-work-of-070).
- On 32 cores, [the burst](speed-against-0.6.0.md) had about twice the p99 of 0.6.0 in three of three pairs. The presumed cause: a large window also raises the floor of the client's latency rule, which then never acts.

So the design is `d`. A client that keeps up has the window of 0.6.0, and so has every client in an overload. It measures no delay, has no controller, and costs one byte in a request.
`r` is the design that we had planned. It needs an estimate in the leader, cannot see a queue before the leader's socket, and removed less of the wait.

With that alone, a fleet that is 100 ms away has a backlog after any stall, and then stays at 10,000 a second. So a client also multiplies its share by its *fastest* commit over 10 ms. Unlike `c`, that factor cannot rise with a queue.
It was not run on separate machines. In `WindowLimitTest`, a share of 16 at 100 ms carries about 1,500 calls a second instead of 160.

`GoodputTest.slowClientKeepsUpBesideManyBusyOnes` has the slow client in the simulator. Its worst latency is 5.6 s with `a` and 1.2 s with `d`. The bound was 1 s for `b`, and is 1.5 s now.

## Fewer packets: no gain

[`attempt-spacing.patch`](patches/attempt-spacing.patch), on 721ec2db, sends a busy client's first attempts at intervals of a part of its latency. Other machines, and four slots of 6 s for each.

| Interval | 0.4 ms, as before | An eighth | A quarter | A half |
|---|---|---|---|---|
| 25,000 offered: the median second's p99; an attempt's median, ms | 42; 8.5 | 61; 9.4 | 51; 8.9 | 63; 10.0 |
| 70,000 offered: commits a second | 67,500 | 67,800 | 69,000 | 67,200 |

It is not adopted. At 70,000 the leader's core loop ran for 82% of the time, a fifth of that in the kernel, and each of its four client loops for 37%. No method had 5% of the core loop.

## What remains

- A client that stays slow alternates between the two shares. A longer memory of its backlog was not tried.
- The slow mirrors, the distant ones and the hot entry above were not run again with `d`.
- In one pair of runs by a tester, an overload of blind increments committed 4 to 22% less with `b` than before; repetitions on busy processors reversed that. It has had no quiet comparison.
- At the peak, about a quarter of the requests are conflicts, and the leader's core loop is the limit.
