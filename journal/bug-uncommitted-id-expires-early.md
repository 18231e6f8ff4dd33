# Open: an uncommitted id can resolve to `OUTCOME_EXPIRED` although its history is retained, if its session is older than the log.

A model testing recorded histories saw it for every rejected attempt of such a session, once its client had acknowledged it (P2). No answer was wrong.

**Cause.** An absence was conclusive only if the search had read the history since the session's opening.

**Partial fix.** The leader enforces only that a sequence commits once, and above the watermark. Each node therefore records, for each session, the largest distance
`D` by which a committed sequence exceeded that of a later commit. Had `s` committed before `p`, then `D >= s - p`. So a retained commit with `p < s - D` precedes
any commit of `s`, and the search may start there. Successes without changes count as commits of `s`. No format changes.

**Still open.** The id expires if no such commit is retained, or if it is not above every sequence that was committed or acknowledged in the checkpoint from which
the leader started: `D` covers only what that node has applied. Storing `D` would make session tables differ among nodes, since the checkpoints of 0.4.0 lack it.

**Rejected.** Starting at any retained commit or acknowledgement with a lower sequence. A pipelined commit can overtake both, and would be "not committed" after a compaction.

**Tests.** `CommitOutcomeTest.idAfterARetainedCommitOfItsSessionIsNotCommitted` and `compactedCommitThatOvertookRetainedOnesExpires`.
`uncommittedIdResolvesWhileItsHistoryIsRetained` is an expected failure.
