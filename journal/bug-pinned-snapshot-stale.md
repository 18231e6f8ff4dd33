# A `StoreClient` pinned a snapshot that could be more than 2 s stale if the node's reply was delayed.

A model reading the client suspected it, and a test that delays the reply on the client's clock showed it. The `get`, `query` and `export` commands read through such snapshots.

**Cause.** `pinSnapshot` never checked staleness. The check of other reads had a gap too: it accepted an old view if a second view had the
same revision, however late that reply was.

**Fix.** `pinSnapshot` checks, and the second reply must itself be within the bound. A request that waited through an election fails
that check on a busy store, so `pinSnapshot` tries once more before it throws `STALE`.

**Test.** `ReadGuaranteesTest.snapshotIsNotPinnedIfEveryReplyIsTooOld`.
