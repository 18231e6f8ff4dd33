# A read went back after a rejection

Found by a model that tested real processes.

## How it showed

A grant's guard failed with "key acl/revoked/USER is at modRevision R", and the same thread's next read lacked that row: in 24 to 60 of 100 trials on a partial mirror.
A unique violation, `listKeyspaces` and a feed's `getPosition()` did the same. That breaks P5.

## Cause

Only views and saved commits raised the minimum revision of the process. A `Failure` has no revision, so the client could not have raised it.
Going through every public call found more: a final conflict, the barrier of a `StoreClient`, `FUTURE_REVISION` (whose message has the store's revision), a feed's failures and statistics,
a listener's `onReload`, a mirror's statistics, every `AdminClient` call and `ContinuousBackup.getSavedRevision`.

## Fix

A node pushes `AppliedRevision` ahead of each reply, in `HistoryAnnouncingConnection`, through which all of them pass. The exemptions are listed, so a new reply type or error code is covered by default.
The client records that revision as seen (P12), and ends a transaction or a list through `ReadBackend.makeVisible`, as it ends a saved commit.
That waits for the caller's mirror first and raises the minimum afterward, so other readers do not wait.

A rejection was already sent only after the batch that follows its pending state had committed, on both write paths. A mirror's conflict may name a pending revision, to start the retry sooner.
Its `ConflictException` now names a revision only if the leader had applied it.

| Option | Why not |
|---|---|
| A quorum read after each rejection | It needs no new message, but costs a round trip, and can fail after the rejection is known. |
| A revision in each rejection | `Failure` cannot change, and a second type would have to be chosen at every place that creates one. |
| Raise the minimum when the push arrives | Every conflict on a hot key would make all readers of the process wait for the stream. |

The options were compared by reading, not measured.

An `AdminClient` raises the minimum, but does not count as having seen a history. It also inspects nodes that no client would admit, and must not make the process adopt theirs.
A `BackupArchive` reads the past on request, and raises nothing.

## Cost

A rejected transaction on a mirror returns when the mirror has the revision, like a saved one. A rejection or conflict is preceded by a frame of about 10 bytes in the same packet.
A successful commit or read gets no push; the node makes one type test for it.

## Tests

`RevealedRevisionTest` has a case for each call, and fails for a new method of `Mirror`, `StoreClient` or `ChangeFeed` until that is classified. `ReadAfterFailureTest` reads from a lagging mirror after a guard and a conflict.
