# Closing the gaps around reads

Each problem was reproduced on 0.2.0. `ReadGuaranteesTest` and `ListenerDispatcherTest` hold the cases.

| Problem | Chosen | Rejected |
|---|---|---|
| `mirror.read` inside a transaction body was not validated | A `ScopedValue` marks the body's thread, and every client and other view throws there | Redirecting the read to the transaction: it cannot work for another client, a pinned revision or a nested write |
| A `StoreClient` callback returned an answer 3 s after its revocation | After 2 s, read the current revision, and refuse unless it is the view's | Refusing by age alone: an idle store is not stale. Background probes: every batch job would pay |
| An `Error` from a callback skipped the staleness check | Check after any `Throwable` except the store's own refusals | Checking after refusals too: `VIEW_EXPIRED` would no longer rerun a transaction |
| An undecodable row or an exception hid changes from a listener | Replace the queue by one `onReload`, repeated each second until it returns | Redelivering the commit: a bad row fails forever. Skipping the row: its old value stays in derived state |
| A cursor of another query silently skipped or repeated rows | A 64-bit checksum of cluster, index, range, direction and position; the position must be in the range | A signature: it needs a key shared by all processes, and a forged cursor cannot leave its range anyway |

Transaction ids needed no change: session ids are 63 random bits, so another cluster answers `OUTCOME_EXPIRED`. A revision is a
bare number. One above the store's is refused, and a lower one is a valid minimum for `readAtLeast` wherever it came from.
