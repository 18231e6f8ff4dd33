# Not reproduced: an index build takes over 90 s on saturated CPUs.

The [audit](audit.md) saw that twice, and guarantees.md gained a caveat after the first time. Both causes have since been fixed, and `IndexBackfillTest` has a case for each.

A model built an index of 50,000 rows four times in each setting. Five nodes and all clients shared three cores of a busy machine.

| Load | Seconds for each build |
|---|---|
| None | 1.7 to 2.0 |
| Three mirrors with 256 writing threads each | 2.8 to 3.2 |
| Also 24 spinning processes | 4.0 to 4.6 |

The saturated fault test (seed 3004) also ran on four shared cores, half of the audit's. Its rebuilds took 32 s, 48 s, and 150 s including 94 s in which the
nodes restarted. Faults were active throughout, and the run failed because a killed node was not ready within 90 s. These times were not broken down.

The caveat is deleted.
