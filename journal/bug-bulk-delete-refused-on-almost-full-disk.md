# Open: A bulk delete that would make a checkpoint fit is refused in the last free space of a disk

A model testing quotas found it. Three nodes held 62 MiB each, and other files left 9 MiB, so checkpoints failed.
`delete --prefix` got `OVERLOADED` without end, although it needed under 1 MiB more log. 0.4.0 accepts it.

**Cause.** The [rule against a full disk](bug-full-disk-after-restart.md) removes the 45 s timeout once a node's files take 80% of its space, whatever is free.

**Failed attempt.** Keeping the timeout until only the headroom was free passed this case. But a failing checkpoint briefly takes all free space, and a log write at that moment stops the node:
one exited in 1 of 4 runs of a bulk delete with 25 MiB free. That is worse than the refusal. A fix probably needs checkpoints that leave space for the log.

**Test.** The expected failure `OverdueCheckpointTest.bulkDeleteThatFitsInTheLastFreeSpaceSucceeds`.
