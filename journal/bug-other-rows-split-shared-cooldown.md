# Open: frequent writes to other rows let slow range readers exceed their quarter of a hot key.

Found by a model testing the [shared cooldown](bug-moving-ranges-stall-hot-key.md). 0.4.0 stalls the key for 88% of the time.

**Symptom.** Six mirrors read random ranges around one hot key in bodies of 200 ms. With 100 puts a second to other rows, the key's writer stalled for 31% to 55% of the time.

**Cause.** The shared queue opened at the last write that a lease had deferred. The hot key's writer was already waiting, so that was another row, and ranges
without that row opened a second queue.

**Partial fix.** The queue opens at the first deferred write. The same load now stalls the writer for 27% of the time.

**Still open.** If the other rows together are written several times as often as the hot key, the first write can be one of theirs too: 41% with 500 puts a second.

**Failed attempt.** A queue and a cooldown at every deferred position stalled the writer for up to 66% of the simulated time.

**Tests.** `OverlappingLeaseTest.slowReadersShareTheQuarterOfAHotKeyWhileOtherRowsAreWritten`, and its `FarMoreOften` variant, an expected failure.

A model that checked 033bd57d on a loaded machine measured 25 to 46% in five runs with 100 other puts a second, so that case is not reliably fixed either.
