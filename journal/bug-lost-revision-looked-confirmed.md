# After a `vouch` skipped the lost revisions, a process that had seen one continued, and a barrier or `readAtLeast` for one succeeded.

A model checking the revision skip found it: `waitForPropagation` confirmed a revocation that the vouch had lost.

**Cause.** These refusals compared a revision with the store's, which the skip puts above every lost one.

**Fix.** The replicated state keeps the skipped ranges, and a revision in one is lost. Nodes refuse a barrier for it. A client of a vouched cluster
reads the ranges with the `DelayProbe` that precedes the acceptance of a leader. It accepts none if the process's floor is lost, and refuses a lost minimum revision.
Nodes also refuse the barrier's `PropagationRequest`, which would raise the floors of other processes to the lost revision.

A model that checked this fix ended the refusal with a listener: its mirror received the skipping batch before any leader was accepted, and raised the floor past the
lost revision. The mirror now records the range of that batch first (`MirrorSyncTest.listenerDoesNotRaiseAFloorThatAVouchHasLost`, which failed without that). It also
found that confirming a barrier counts as seeing its revision, which the manual now says.

**Cost.** One round trip for each new leader of a vouched cluster, also in a new process. A refused process needs a restart.

**Limits.** A client before 0.5.0 continued with its reads; 0.6.0 refuses such a client. Its barrier for a lost revision is refused with `FUTURE_REVISION`,
as before the skip; with `HISTORY_MISMATCH`, the first attempt, it retried until its timeout.

**Tests.** `VouchRevisionTest`, `RevisionSkipTest.checkpointKeepsTheSkippedRange`, `DisasterRecoveryTest.mirrorDiscardsCommitsThatVouchingLost`.
