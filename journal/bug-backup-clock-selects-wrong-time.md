# `--time` selected a wrong revision if only the backup host's clock was wrong.

A model testing the operator's tools found it, also in 0.4.0. An idle backup whose clock was an hour ahead returned a deleted grant for a time after its own end. One that was an hour behind
returned the state after a gap for a time within the gap.

**Cause.** Only commit times were compared with a second clock. The time of the backup's end and that of a snapshot came from the local clock alone.

**Fix.** Both count only if a leader's clock agrees. The backup asks at its start, after each step of its clock, and every ten minutes. A stopped follower disables nothing.

**Failed attempts.** Accepting any member's clock failed a check in which the backup and one follower were wrong alike.
The first version confirmed no time after a forward step, and failed `timeSelectsTheLastEarlierCommitUpToTheLastConfirmation`. The monotonic clock continues the last agreement across a step.

**Cost.** Nodes before 0.5.0 report no clock. While the leader is that old, `--time` selects only states between saved commits.

**Tests.** `ArchiveFilesTest.fastClockOfAnIdleBackupConfirmsNoLaterTime` and `slowClockGivesNoSnapshotAnEarlierTime`, and `BackupClockSourceTest`.
