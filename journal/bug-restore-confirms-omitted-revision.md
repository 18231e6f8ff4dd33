# After a restore, a barrier or minimum revision confirmed a commit that the backup lacked.

A model checking restores found it, also in 0.4.0. After a backup, a revocation and a restore, `wait-propagation` succeeded for the revocation's revision, and `get --at-least` returned the grant.

**Cause.** The restored cluster's revision exceeds all old ones, and nothing recorded that those after the backup were missing.

**Fix.** A restore records the range from the backup's revision to its first one, and later backups carry it. The ranges that precede a cluster refuse only a revision that a caller names.
They cannot refuse a process's floor, as those of a vouch do: running clients must follow a restore, and their blind writes carry the old floor as the read revision.
A model that checked this saved a blind write from a client that had not yet noticed the restore, so an attempt checks again once it has a leader (`CommitAttemptTest`).

**Files without ranges.** A `restore` of 0.4.0 records no range, and its `backup` drops the earlier ones. A model that reviewed the argument below found that the store's *first* jump needs no exact bounds.
Counted revisions never reach 10^15, and those from a clock exceed it. So a backup above 10^15 without a range that starts below it has lost one, and the omitted commits lie between the highest counted revision of its rows and 10^15.
A restore now refuses that range (`RestoredRanges.inferFirstRange`). It may contain kept commits whose rows were all replaced, but no revision that a row has. Only such a file costs a decompression of its rows.
Test: `RestoreAfterRecoveryTest.backupOfAnEarlierClientKeepsTheRevisionsThatTheFirstRestoreOmitted`.

**Open.** The bounds of a later jump cannot be derived, a running cluster that 0.4.0 restored infers nothing, and a client of 0.4.0 checks no range.
`RestoreAfterRecoveryTest.backupOfAnEarlierClientKeepsTheRevisionsThatALaterRestoreOmitted` is an expected failure.

A backup holds rows and no history, so such a file is the same in two executions: the cluster was restored at revision 100 and the old one had saved 101,
or it was restored at 101 and the row of that commit was deleted later. The first must refuse revision 101, and the second confirm it.

| Remedy | What it breaks |
|---|---|
| After restoring a file without ranges, refuse every revision up to its own | Each stored minimum revision and each barrier for a commit that the backup has |
| Infer a range from the largest gap between the rows' revisions | Between revisions from clocks, such a gap cannot be told from a long run of commits whose rows were replaced. |
| Refuse such files | Backups of every release must restore. |
| Make a client of 0.4.0 check the ranges | It is a released program. |

**No bug.** A process that a vouch had refused also follows a later restore. The refusal keeps it from taking other data for the history that it saw. A restore is an announced change of history:
the revision exceeds all that the process saw, listeners get `onReload`, and calls that name the lost revision still fail. A process that saw a commit after the backup is in the same position.

**Tests.** `RestoreAfterVouchTest`, `DisasterRecoveryTest.blindWriteFollowsARestoreThatOmittedTheRevisionFloor`, `ClusterConnectionsTest`.
`stateBeforeTheTailHasNoAmbiguousRevision` had asserted the wrong answer, a successful read at an omitted revision, and now expects the refusal.
