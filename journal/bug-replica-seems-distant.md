# A near replica seemed distant to mirrors that started together

**Found by** a model, when `ReplicaTest.mirrorsOverflowFromAFullReplicaAndStay` failed with seed 1: 2 moves, expected 0.

**Symptom.** 5.7 s after 140 mirrors had started, one left the replica for a follower. Another took its slot 4 s later. No read was affected.

**Cause.** The distance of a node is the least of four link probes, which should exclude queues. But the probes were sent on the client's tick,
and clients that start together tick together. Their probes queued at the replica's only client loop, also in the round after 5 s.
The mirror that left had measured 1.4, 5.1, 4.4, 4.2 and 4.2 ms, and 0.7 ms to a voter. When the first sample left the window,
the least one exceeded the limit of 1.5 times 0.7 ms plus 3 ms.

**Fix.** `LinkDistance` delays each probe but the first by a random part of a tick, as `DelayMonitor` does with its rounds.

| Simulated round trip to the replica, in the round after 5 s | Median | 90% |
|---|---|---|
| On the tick (seed 1) | 1.8 ms | 4.4 ms |
| With the random delay (seeds 1 to 16) | 1.2 ms | 1.5 ms |

**Wrong guess.** That slots are claimed too slowly, in rounds of 5 s. A stream claims its slot as it subscribes, and all 128 were taken after 4 s with each of seeds 1 to 8.

**Cost.** One more timer for each probe. The first four samples take up to about 0.3 s. The first choice of a node needs only the first sample, which has no delay.

**Test.** The same test, unchanged. Its scenario has 128 mirrors on the replica and no later move with seeds 1 to 16 (`-Dfleet.seed`).
