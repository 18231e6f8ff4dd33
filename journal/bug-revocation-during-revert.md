# A running `revert --yes` restored grants after their revocation by index, also after the propagation barrier.

A model checking the revert fixes revoked a user while a revert restored 100,000 grants. About 100 of her grants returned, and about 1,400 if the
node that streamed to the revert was paused. `RevocationDetector` learns from the stream, but the leader validated only the written keys.

Each commit now also validates, from the plan's revision, the index catalog, the entries that its rows join, and the keys from the surviving row
before each absent row to the one after it. Every commit that could mark a row changes one of these.

Cost: such commits would conflict with each other, so they are sent one at a time. Harmless writes to the ranges conflict too. A retry waits until
the plan is current, and the leader's contention control then lets it commit.

A failed attempt read the store's revision through the client inside the transaction body, which the client refuses.

Tests: `PossiblyRevokedTest.revocationThatThePlanHasNotSeenRejectsTheCommit` and `revertCompletesWhileAnotherWriterAddsRowsToTheSameEntry`.
