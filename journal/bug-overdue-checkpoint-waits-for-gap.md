# An overdue checkpoint waited for the minimum gap after the previous one

`OverdueCheckpointTest.leaderDelaysBulkDeletesUntilTheFollowerHasWrittenItsCheckpoint` failed on b80a4b45, after unrelated changes had shifted the simulated timing.
It expects deletes to resume 2 s after a paused checkpoint continues.

**Cause.** The paused checkpoint began before most of the log, so a second one was overdue when it ended. That one waited for the gap of 1 s between checkpoints, and then for the next
check, which runs once a second. The leader learned of it up to 0.5 s later. The documentation says that such a checkpoint is not delayed, so the test was right.

**Fix.** The gap does not apply to an overdue checkpoint. The test is unchanged. With 20 seeds, each with another phase of the check:

| | Second checkpoint written after | Failures |
|---|---|---|
| Before | 1,040 to 1,986 ms | 2 |
| After | 40 to 987 ms | 0 |

**Failed attempt.** 94c9fe89 let the test wait for up to 3 s, which hid the delay. It was reverted.

**Test.** `DiskFailureTest.overdueCheckpointFollowsAnOutdatedOneWithinOneRetentionInterval`.
