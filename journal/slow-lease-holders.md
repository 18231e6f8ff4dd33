# Slow lease holders

## Problem

A lease lasted at most 250 ms. A body of 300 ms on a key with 20 transactions a second therefore never committed, and each of its attempts blocked
the key for 250 ms. Conversely, every retry of a delayed mirror blocked a hot key for that mirror's round trip.

## What is possible

A read-modify-write that takes D needs a gap of D on its key. Either it finds one, with probability exp(-rate × D) for each attempt, or the leader makes
one, which delays rate × D other transactions. `SlowMirrorModel` (the server's test sources) compares policies on the fleet's skew at 6,000 transactions a second,
with a latency of 4 ms and a twentieth of the transactions delayed. It is a model with one seed, not a measurement.

```sh
java server/src/test/java/io/revmirror/server/commit/SlowMirrorModel.java 4 0 20 40 60 100 200
```

Each cell has the healthy p99 in ms, then the share of the delayed mirrors' transactions that commit, and their mean attempts.

| A delayed retry gets a lease | No delay | 20 ms | 40 ms | 60 ms | 100 ms | 200 ms |
|---|---|---|---|---|---|---|
| Always, as in 0.2.0 | 9.6, 100.0%, 1.0 | 11.4, 100.0%, 1.2 | 32.8, 100.0%, 1.2 | 58.0, 100.0%, 1.3 | 111.1, 100.0%, 1.3 | 487.8, 100.0%, 1.4 |
| If no healthy retry waits | 9.6, 100.0%, 1.0 | 11.2, 100.0%, 1.2 | 30.4, 100.0%, 1.3 | 52.3, 100.0%, 1.3 | 93.8, 100.0%, 1.4 | 194.5, 99.9%, 1.7 |
| For a quarter of each key's time | 9.6, 100.0%, 1.0 | 10.9, 100.0%, 1.2 | 28.6, 100.0%, 1.4 | 51.3, 100.0%, 1.6 | 93.1, 99.7%, 3.3 | 183.8, 94.2%, 5.3 |
| Never | 9.5, 100.0%, 1.1 | 9.5, 100.0%, 1.4 | 9.6, 100.0%, 2.8 | 9.5, 97.9%, 9.5 | 9.5, 88.8%, 13.8 | 9.5, 81.4%, 11.0 |
| Within a budget of one delayed commit in 256 | 9.6, 100.0%, 1.0 | 10.3, 100.0%, 1.3 | 10.6, 100.0%, 2.2 | 10.5, 98.1%, 8.4 | 10.4, 90.0%, 12.5 | 10.5, 82.6%, 10.4 |
| **The budget, one lease at a time** | 9.6, 100.0%, 1.0 | 10.0, 100.0%, 1.3 | 10.0, 100.0%, 2.4 | 10.0, 97.8%, 8.9 | 10.0, 89.5%, 13.0 | 9.9, 81.5%, 11.0 |
| The budget, with a reserve for old transactions | 9.6, 100.0%, 1.0 | 10.3, 100.0%, 1.3 | 10.6, 100.0%, 2.2 | 10.7, 98.7%, 10.4 | 10.5, 90.3%, 13.3 | 10.5, 82.1%, 10.9 |
| The budget, and always near the timeout | 9.6, 100.0%, 1.0 | 10.3, 100.0%, 1.3 | 10.6, 100.0%, 2.2 | 12.2, 100.0%, 9.3 | 109.2, 100.0%, 10.6 | 693.8, 100.0%, 7.6 |

Up to about 60 ms, a policy can keep the healthy p99 within 1.5 times and commit everything. From 100 ms none of these does: either all healthy mirrors get a p99 near
the delay, or 10 to 19% of the delayed mirrors' transactions fail.

## Decision

Protect the healthy mirrors, because a load balancer can avoid one failing server but not a slow fleet. The budget is no better than "never" on this workload. It
exists for a saturated key, which has no gaps. There, a slow client is also admitted once a second, or when it has waited in a standing queue.

A slow body is treated differently, because rerunning it costs CPU and no other server would be faster. It waits for a lease, and a cooldown keeps such leases
to a quarter of the key's time.

The leader used to estimate retry times by session, which cannot tell one slow body from a slow mirror. Each request now reports its body time, its client's median
latency and its remaining time, and the table of sessions is gone. A client that misreports them can take no more than a slow body can.

Two first versions were wrong. `SlowHolderTest` has both cases.

- Leases are charged when they end, so every hot key granted one as soon as the budget had room. With 200 ms of delay the healthy p99 over 4 s was 129 ms,
  which the model's 60 s had averaged away. Hence one lease at a time.
- Bodies of 10 ms counted as slow too, and waited for the cooldowns of 300 ms bodies. A cooldown now parks only retries of a comparable length.

## The budget is removed

In a burst, 10 to 29% of the leases expired, and the late retries then counted as slow clients: up to 1,060 a second lost their turn. Slowness now comes
only from the client's median of 16 commits. A late retry just gets a longer lease.

The model above shows the budget to be no better than "never", so it is gone. Plain "one lease a second" **failed** `equallySlowWritersAreNotLimited`: until the median has
risen, as after a leader change, all clients are slow, and only harmless leases let them commit. So the pause of a second follows only a lease that has delayed someone.

## The wait between two commits

The lease was sent once the leader had applied the previous commit, and the mirror then waited for that commit in its stream. Both paths have the same number of
trips, so the guess was that sending it earlier gains nothing. But the later of two paths is slower than either. `HotKeyDriver` runs the production code in the simulator, with three seeds:

```sh
SIMULATION_MAIN_CLASS=HotKeyDriver bin/simulate
```

| Round trip | After the leader's apply: commits a second, share of 1 / latency | At once |
|---|---|---|
| 0.25 ms | 689-695, 79-81% | 749-754, 85-88% |
| 2 ms | 188-190, 90-91% | 200-201, 95-97% |

The revision in such a reply may never commit, so a leader change ends the mirror's wait for it. The lease's timer still starts at the leader's apply, or a stalled
log would expire one lease after another. A `StoreClient` and a 0.2.0 mirror get the reply as before.

## Real processes

Commit 744f0a8 on an otherwise idle machine with 32 cores, with `--records 200000 --read-rate 2000`. Each row is one short run while the mirrors
were still compiling, which lowers the p99 ratios. No answer was wrong.

`bin/revmirror bench hot --mirrors 12 --rate 2000 --seconds 5 --warm-up-seconds 12`:

| `--reads`, `--entry-rows` | `--cases` | Commits a second | Share of 1 / latency | Attempts | Unrelated p99 over the control's |
|---|---|---|---|---|---|
| count, 1 | saturated | 444 | 95% | 2.0 | 1.08 |
| | overload | 444 | 95% | 2.0 | 1.27 |
| | distant | 320 | 68% | 2.0 | 1.11 |
| find, 1,500 | saturated | 339 | 92% | 2.0 | 1.11 |
| | overload | 314 | 86% | 2.0 | 1.49 |
| find, 10,000 | saturated | 188 | 87% | 2.0 | 1.45 |
| | overload | 18 | 8% | 1.9 | over 1% failed |

In `slow_body`, no slow transaction failed, and the p99 of the key's others was 300 ms.

The last row is unsolved. Each mirror ran 180 first attempts a second, each copying 10,000 rows, before the leader could refuse them. In a profile of two
mirrors at that rate, the scans took half of their CPU time. Whether that alone causes the collapse was not established. The next thing to try is to
refuse such a read in the mirror while its range has recently been answered with `OVERLOADED`.

`bin/revmirror bench degraded --mirrors 20 --rate 6000 --on mirrors --warm-up-seconds 25`, with phases of 12 to 21 s:

| Fault | Healthy p99 before and during, ms | Failed transactions of the degraded mirror |
|---|---|---|
| 40 ms of delay | 11.6, 9.4 | 0 |
| 200 ms of delay | 10.7, 7.2 | 499 of about 4,200 |
| 3% loss | 9.5, 9.7 | 0 |
| Suspended for 40 of every 50 ms | 6.6, 6.7 | 0 |
