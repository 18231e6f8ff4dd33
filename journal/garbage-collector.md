# The store's garbage collector

## Problem

Release 0.1.0 used ZGC without a comparison, because its pauses are short. At 12,000 transactions a second the leader allocated 300 MB/s and
held 330 MB, and its core loop took 65 µs for a transaction.

## Options

One leader of five nodes, restarted with each collector under 12,000 offered transactions and 1,200 direct writes a second, one run each:

| Collector | Commits a second | Core loop | Collector threads |
|---|---|---|---|
| ZGC | 9,150 | 93% | 0.6 core |
| ZGC, pretouched | 9,440 | 95% | 0.7 |
| Shenandoah | 2,400-6,050 | 91% | 0.7 |
| Generational Shenandoah | 10,970 | 89% | 0.2 |
| G1, 64 MB young generation | 13,240 | 70% | 0.1 |

Then seventeen 8-vCPU VMs each ran one node and two mirrors at 8,000 a second, with four collectors in rotated order. Medians over the VMs:

| Collector | p50 (ms) | p99 (ms) | Core loop |
|---|---|---|---|
| ZGC | 1.9 | 7.4 | 48% |
| ZGC, 2 GB pretouched | 2.0 | 8.8 | 47% |
| Generational Shenandoah | 3.6 | 56 | 60% |
| G1, 128 MB young generation, huge pages | 1.7 | 5.7 | 46% |

## Decision

G1. It had the lower p99 on 12 of the 17 VMs, and it alone kept up at the higher rate. We expected its pauses to decide against it. They take 3 to 7 ms
on those VMs, about once a second at 6,000 transactions a second, which is under 1% of the time. ZGC pays for barriers on every load, and gets no huge
pages unless the administrator enables them for shared memory.

The collector is limited to four threads. On 32 vCPUs it started 23, each of which waited about 0.3 ms for a processor in every pause. That limit was not timed alone.

## Pretouching was a mistake

Pauses reached 10 to 47 ms while the old generation grew into untouched memory, so `revmirror server` got `AlwaysPreTouch`. At full size and 25,000 transactions
a second, the leader then changed three times in 3 s without a fault, and the first leader's heap had grown from 1 to 4 GB. No collector log was kept, but a small
program with the same options showed a sufficient cause: G1 doubles the heap when pauses exceed a few percent of the time, and pretouches inside the pause.

| Options | Longest pause of that program | Heap at the end |
|---|---|---|
| Pretouched | 974 ms | 3 GB or more |
| Not pretouched, with a tenth of the survivors | 57 ms | 4 GB |
| The same with `GCTimeRatio=1` (chosen) | 11 ms | 1 GB |

The young generation is fixed, so that growth never shortened anything. A fixed, pretouched heap of 4 GB was rejected because it would not start on a small machine.
