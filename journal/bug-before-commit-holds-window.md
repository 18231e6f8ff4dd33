# `beforeCommit` actions that wrote through the same client stalled it.

A model testing the client library found it: of 1,000 asynchronous transactions that saved their ids with a put, 226 failed with `OVERLOADED` after 5 s.

**Cause.** A transaction counted as sent while its action ran, so the outer transactions held the whole send window, for which the inner ones waited.

**Fix.** While the action runs, the slot counts like that of a running body, which leaves the window after a tick. Releasing it at once
would let fast actions bypass the window.

**Test.** `CommitAttemptTest.slowAnnouncementLeavesTheWindowUntilItsRequestIsSent`.
