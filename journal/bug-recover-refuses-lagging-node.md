# `recover` called a lagging disk another copy of the cluster

**Found by** a model that tested real processes. A node was stopped while 1,030 leaders committed. A later `recover` failed with `HISTORY_MISMATCH`, and advised emptying the data directories of the wrong copy.

**Cause.** A history keeps its last 1,024 epochs. Without a common one, the last common revision is reported as 0, and the planner took that for a contradiction.

**Fix.** A node whose saved commits, epochs and skipped ranges all fit before the source's first remembered epoch contradicts nothing. It takes part, and retires its files, which it keeps.
Most voters cannot be that far behind in one history, unless their disks were rolled back, so that case is still refused, with a message that says what is unknown.
The refusals now advise moving a directory away instead of emptying it.

Keeping more epochs was rejected: any limit has the same case, and every client receives the list.

**Limit.** A clone that has had over 1,024 more leaders than a minority disk of the original is taken for its continuation.

**Test.** `RecoveryPlannerTest.nodeThatMissedMoreLeadersThanTheSourceRemembersIsNoOtherCopy`.
