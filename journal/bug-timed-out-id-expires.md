# An id that `orTimeout` reported as unknown resolved to `OUTCOME_EXPIRED` within minutes instead of 24 hours.

A model checking recorded histories found it: 18 of 436 such ids in a run without faults.

**Cause.** The attempt went on after the future had timed out, learned its outcome, and let the session's watermark pass it. A future could also
time out after its attempt had ended, while it waited for the mirror or the executor. The id then resolved only from the history. That fails
after a compaction, and for an id that did not commit also once a later commit of its session has changed nothing. A small script without
either condition passed, which hid the cause.

**Fix.** `TransactionFuture` remembers the id that it has named. A saved attempt stays above the watermark until its call has ended, and a named
id is retained like any other unknown one. Conflicted attempts are released at once, since a call can last long and they can no longer be named.

**Tests.** The three tests of `CommitAttemptTest` whose names end in `IsRetained`.
