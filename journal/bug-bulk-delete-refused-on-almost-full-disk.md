# Partly open: A bulk delete that would make a checkpoint fit is refused in the last free space of a disk

A model testing quotas found it. Three nodes held 62 MiB each, and other files left 9 MiB, so checkpoints failed.
`delete --prefix` got `OVERLOADED` without end, although it needed under 1 MiB more log. 0.4.0 accepts it.

**Cause.** The [rule against a full disk](bug-full-disk-after-restart.md) removed the 45 s timeout once a node's files took 80% of its space, whatever was free.

**Failed attempt.** Keeping the timeout until only the headroom was free passed this case. But a failing checkpoint briefly takes all free space, and a log write at that moment stops the node:
one exited in 1 of 4 runs of a bulk delete with 25 MiB free. That is worse than the refusal.

**Fix.**

- A checkpoint keeps the chunks that would take the last 16 MiB in memory, and writes them only if all of them fit. A segment is prewritten only if as much space remains beside it.
- The 45 s timeout always applies. The leader counts what commits have logged since the headroom was used up. While a disk is almost full, that total may reach half of
  the reported free space, less 4 MiB for small commits. The bound also holds with an outdated report. With current reports it is about a third of the original free space.

On three real nodes with 9 MiB free, `delete --prefix` stopped after 18,159 of 73,298 rows before the fix. It now deleted all in 75 s, and inserts resumed.

**Rejected by reasoning.** Failing every checkpoint at a fixed reserve would also fail one that just fits, and only it can free the log.
Retrying a failed log write would change the rule that such a node acknowledges nothing more.

**Still open.** A job that needs more than its share is refused although it would fit. The current log segment counts as full, so little free space beside a large segment gives no share.

**Cost.** One query of the free space for each chunk, and up to 16 MiB of heap plus one chunk on an almost full disk.

**Tests.** `OverdueCheckpointTest.bulkDeleteThatFitsInTheLastFreeSpaceSucceeds`, `CheckpointPacingTest.logIsWrittenWhileACheckpointThatDoesNotFitIsAtItsLargest`,
`WriteRestrictionTest.deletesStayWithinAnOutdatedReportOfFreeSpaceUntilHeadroomReturns`, `DiskFailureTest.prewrittenSegmentDoesNotTakeMostOfTheFreeSpace`,
the control `checkpointThatFitsOnlyInTheLastFreeSpaceIsWritten`, and the expected failure `OverdueCheckpointTest.bulkDeleteThatNeedsHalfOfTheLastFreeSpaceSucceeds`.
