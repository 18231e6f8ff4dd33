# Measuring version 0.2.0

The results are in [results-0.2.0.md](results-0.2.0.md), and the runs on one machine in [local-capacity-2.md](local-capacity-2.md).
After 926eec4 the product changed twice: the nodes' JVM options (547f780), and how an empty node finds its cluster (f4d17a4).
No benchmark ran on f4d17a4.

| Case | Commit | Runs or phases |
|---|---|---|
| T1 at full size, p99 (ms) | 926eec4 | 40.8 / 39.7 / 47.4; p50 10.4 / 9.8 / 10.6; propagation 26.7 / 95.2 / 19.3 |
| The same, 30 minutes later | 547f780 | 789 / 104 / 410; p50 12.5 / 12.9 / 15.9; propagation 24.0 / 22.0 / 20.8 |
| T2 at full size, p99 (ms) | 926eec4 | 22 at 1,000; 24 at 3,000; 51 at 12,000; 177 at 18,000; 879 at 25,000 |
| T3, p99 (ms) | 6c1f47e | 343 / 615 / 393; 51 at 3,000; 30 at 1,000. Calm seconds at 6,000 had 33 to 60. |
| T4, point read against the map | 547f780 | 1.19 / 0.97 / 1.22; lookups against CQEngine 1.64 / 1.99 / 2.38 |
| T5, cores to follow | 926eec4 | 0.093 / 0.087 / 0.093; 0.20 at 25,000 |
| T6, resumption (ms) | 547f780 | Killed 275 / 409 / 362; paused 657 / 615 / 576; cut off 804 / 637 / 623 |
| T6, follower killed, p99 before and during | 547f780 | 11.6 and 6.5 / 14.7 and 15.7 / 27.0 and 12.7 |
| T6, power loss at 25,000, longest gap (ms) | 926eec4, 547f780 | 596 / 648. The first had 60 mirrors on 15 VMs, and [three elections without a fault](garbage-collector.md#pretouching-was-a-mistake) in its warm-up. |
| T7, cold (s) | 547f780 | 11.6 / 10.5 / 11.5. A 5 s pause fitted in the socket buffers, so the paused case gave no figure. |
| T8 with peers, last mirror (s) | 926eec4, 547f780 | 49.9 with 5 loaded mirrors / 41.5 with 10 |
| T9, commits a second under overload | 547f780 | 101 / 101 / 111, at uncontended medians of 8.7 / 8.2 / 7.8 ms |
| T10, rows a second | 547f780 | 37,907 / 38,416 / 26,702, with 60 mirrors on 12 VMs, while fault tests ran on other VMs |

## The two full-size runs differ tenfold

In the second, round trips from an idle VM took 5.1 ms to the leader and 8.3 ms to one follower, against 2 to 3 ms to the others. The leader was
on another VM. We read that as busy hosts, but the JVM options differed too, and the two were not run alternately. On one machine they gave
a p99 of 21 and 25 ms.

## Runs that measured something else

- `bench hot` calibrates at 50 a second, which already queues on this network. It took 19.5 ms as the uncontended latency, so its
  "saturated" phases offered half of the entry's capacity, and its overload was five times, not ten.
- The passive mirrors grew from 4,555 to 4,651 MB. Packed tree nodes that split after the load are a plausible cause; it was not checked.
