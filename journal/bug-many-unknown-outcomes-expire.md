# A client's oldest unknown outcomes expired early once it had more than 262,144.

Found by a model that checked the fix for `orTimeout`: after 265,000 timed-out calls of one mirror and a compaction, the first ids gave `OUTCOME_EXPIRED`.

**Cause.** The store retains that many for each session. The client left a session for its unknown outcomes only if 1,024 were waiting to be reported at once.

**Fix.** It also leaves a session after 65,536 in all.

**Test.** `ClientSessionTest.sessionEndsBeforeTheStoreDiscardsItsUnknownOutcomes`, which failed without the new condition.
