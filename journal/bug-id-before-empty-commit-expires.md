# An acknowledged id resolved to `OUTCOME_EXPIRED` although the history was whole, if it or a later commit of its session had changed nothing.

A model checking recorded histories saw 130 to 190 such ids in each run, also without a compaction. Most were attempts that had reached `beforeCommit` and did not commit.

**Cause.** A commit with only guards, or of an index that exists, takes no revision. The search read only commits, so it could not tell such a success from
an attempt that never committed, and gave up for every sequence up to the session's last such commit.

**Fix.** For those sequences, `HistorySearch` reads the log entries themselves, whose metadata records these successes. An absent id is "not committed" if the scan
has seen both the session's opening and the acknowledgement of that sequence. No format changes.

**Rejected.** Retaining such outcomes in the session table: clients that send many guards would fill it.

**Tests.** `CommitOutcomeTest.idBeforeACommitWithoutChangesIsNotCommittedOnlyIfTheWholeSessionIsInTheLog`, `AbandonedCommitTest.acknowledgedCommitWithoutChangesResolvesFromTheLog`.
