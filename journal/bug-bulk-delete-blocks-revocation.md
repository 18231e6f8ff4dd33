# Open: a bulk delete at the disk quota makes the first step of a revocation fail.

A model checking bulk deletes saw `QUOTA_EXCEEDED` in 48 to 75% of its attempts during such a job, and in all 15 with 0.4.0.

**Cause.** The job's log uses up the headroom before its commits wait for a checkpoint, and a small update needs headroom.

**Not tried.** Small updates could use the 1 MiB that commits may add while a checkpoint is overdue.

**Test.** `WriteRestrictionTest.revocationSucceedsWhileACheckpointIsOverdue`, an expected failure.
