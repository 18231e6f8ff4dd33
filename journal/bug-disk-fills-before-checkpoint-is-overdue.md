# A bulk delete filled a disk before its checkpoint was overdue

A model fixing quotas saw it in the code, and another reproduced it. Three real nodes held 59 MiB each with 1 MiB free, and two exited during `delete --prefix`.

**Cause.** Deletes waited only for an overdue checkpoint, which needs a log of about 6% of the node's space. With less free space, nothing bounded the log.

**Fix.** The [bound on an almost full disk](bug-bulk-delete-refused-on-almost-full-disk.md) applies whether or not a checkpoint is overdue.

**Cost.** In this state too, a job that needs more than its share of the free space gets `OVERLOADED`.

**Limit.** Small commits and revocations may still log 4 MiB in total, whatever is free. A node that other programs leave less can exit. The expected failure is `WriteRestrictionTest.smallDeletesStayWithinTheFreeSpace`.

**Test.** `OverdueCheckpointTest.bulkDeletesDoNotFillADiskWhoseCheckpointIsNotOverdue`.
