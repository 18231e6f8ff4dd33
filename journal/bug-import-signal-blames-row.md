# SIGINT during a CSV import reported a valid row as `INVALID_REQUEST`.

**Found** by a model testing the operator's tools: 14 of 14 imports printed `line N: null`. No release has this bug.

**Cause.** The header lookahead enlarged the reads, so `InputStreamReader` called `available()` and discarded its
`ClosedByInterruptException`. The next read threw a plain `ClosedChannelException`, which the import took for bad input.

**Fix.** `DecodingReader` only calls `read`, so the import sees the interrupt and prints `CLOSED`.

**Test.** `ImportExportTest.signalAfterTheHeaderLookaheadIsNoMalformedRow`.
