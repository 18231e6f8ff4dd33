# Slow readers of ranges with moving bounds stalled a hot key for two thirds of the time.

Found by a model testing scale and limits. The [escalated leases](bug-range-read-starves.md) introduced it, and no release has it.

**Symptom.** Four processes read `atLeast(start)` in bodies of 200 ms, with a new `start` for each call. The writers of one row in those ranges stalled for 70% of the time.

**Cause.** A cooldown belonged to the queue of the holder's range, which is identified by its start. The next escalated retry opened another queue, without a cooldown.

**Fix.** A range lease that delays a write also starts its cooldown in a queue at the position of that write. Slow bodies whose ranges contain the position
wait there, one at a time, and then lock their own ranges. The writers now stall for 25% of the time, and each reader commits 6 to 8 times in 20 s.

| Alternative | Why it was rejected |
|---|---|
| Align escalated ranges by their end | By reasoning: the lock could miss part of the reads, and a window that moves both bounds has no shared end. |
| Also park escalated retries first | In the test's simulation, 8 or 12 readers committed no more often. |

**Cost.** Such readers share a quarter of the time, as readers of one fixed range do. From about eight bodies of 200 ms on one hot key, their waits exceed 3 s
and some calls reach their timeout. In the simulation, readers of one fixed range already did so.

**Test.** `OverlappingLeaseTest.slowReadersWithMovingBoundsStallWritersForAQuarterOfTheTime`. Its five cases with a moving start failed without the fix.

**Unexplained.** A model that checked this fix ran four readers of 200 ms and one of 20 ms on a busy machine. The writer stalled for 53 to 94% of the time on a
newly started cluster, and for 21% later.
