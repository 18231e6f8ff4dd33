# The churn test no longer detected an allocator without coalescing

A model found this while it checked the change that [shares a branch's separators](cheaper-apply.md). That change raised the bound of
`MemoryChurnTest.memoryOfOneValueSizeServesOthers` from 18 to 24 MB, and added one of 16 MB after reclamation.

The table has the highest reserved memory at the end of a round, in MB, with both of the test's generators seeded from 1 on.
The faulty allocator coalesces no free blocks, and releases only evacuated regions.

| Engine | Compaction | Seed 1 | Range | Seeds below 18 MB |
|---|---|---|---|---|
| Before that change | At once | 17.0 | 14.9 to 21.4 | 8 of 36 |
| After it | At once | 19.1 | 14.9 to 21.2 | 11 of 36 |
| After it, faulty allocator | At once | 21.2 | 19.1 to 25.4 | 0 of 4 |
| After it | Never | 15.1 | 14.0 to 18.2 | 29 of 36 |
| After it, faulty allocator | Never | 67.6 | 44.4 to 79.2 | 0 of 8 |

So the old bound did depend on the seed, and the engine's peak has not risen. But the faulty allocator passed both new bounds for all four seeds, because compaction
undoes its fragmentation. Reuse of memory by other sizes is what the test is for.

The test now runs without compaction, with its original seed and bound. `compactionBoundsMemoryWhileValueSizesChange` has the two newer bounds.
The result does not depend on timing or on the random prefault distance.
