# A data directory exceeded its documented bound for seconds while a slow reader held the log.

A model testing the nodes measured up to 62 MiB too much.

**Cause.** The held log could take the whole 4 GiB, beside the next segment and those that awaited deletion.

**Fix.** It leaves them 256 MiB, so a slow reader loses its hold that much earlier.

**Test.** `RetentionTest.heldLogAndTheNextSegmentStayWithinFourTimesTheHistory`.
