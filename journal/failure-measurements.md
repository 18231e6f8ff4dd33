# Measuring failover, reloads, hot entries and bulk jobs

This covers release 0.1.0; [later runs](final-measurements.md) replace most of it. It has the commits, the single runs, and the
runs that were useless. T1 and T2 are in [local-capacity.md](local-capacity.md) and [write-path-latency.md](write-path-latency.md).

| Case | Commit | Runs |
|---|---|---|
| T3, 300 mirrors | e2f66f0 | p50 21 ms at 1,000 a second and 20 ms at 3,000. At 6,000: 4,906 / 4,887 / 4,904 committed. |
| T4 and `operations` | aa9aca4; pretouched heap at 2e3ceee | As in the docs |
| T5, cores to follow | 2e3ceee | 0.128 / 0.113 / 0.133 |
| T6, resumption (ms) | 2e3ceee | Killed 484 / 622 / 311; paused 844 / 685 / 767; cut off 1,104 / 1,188 / 1,008 |
| T6, rolling restart, longest gap (ms) | 2e3ceee | 206 / 1,707 / 196. The second run committed only 4,844 a second. |
| T7 | 2f8ac80; the long pause at 756997f | See [reload-storm.md](reload-storm.md) |
| T8 with peers | 2e3ceee | First, median and last mirror after 16, 49 and 57 s; 0.72 GB from the store; 7,812 failed transactions |
| T8 without peers | 2e3ceee | 26, 82 and 147 s; 43.2 GB from the store; 4,611 failed transactions |
| T9, commits a second | 118706f | Saturated 215 / 520 / 373; overloaded 351 / 578 / 381 |
| T10, rows a second | 118706f | 34,682 / 40,549 / 34,789, before the minimum rate for large operations |
| Import, index build, export | 2e3ceee | 93, 135 and 42 s, before backfill steps were pipelined |
| The etcd API beside etcd | 118706f | Committed of 3,000: 2,982 / 1,937 / 2,159 against 2,522 / 1,222 / 877 |

Peers finish 2.6 times sooner, but on these VMs they disturbed commits more. We had expected the opposite, since the store
sends 60 times less. The VMs shared hosts, which may be the cause; that was not checked.

## Runs that measured something else

- `bench hot` with 60 mirrors on separate machines derives its rates from a phase at 50 a second. That already saturated the
  entry (p50 3 s), so the later phases offered 1 and 4 a second. Only its guarded case is usable.
- `bench bulk` there was stopped after its delete case, so it has no figure for a load.
- `bench reads` at 2 million rows with a default heap took 3.3 µs a read, three times as long as at 50 million. A pretouched
  heap on another VM gave 0.92 µs, so first-touch page faults are the likely cause.
- `bench failover` with several faults lets one phase's restarted node disturb the next phase's "before" interval.
