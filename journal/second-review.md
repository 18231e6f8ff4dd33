# Review of the changes since 0.1.0

A model that had written none of the changes read the paths of one commit and one read again, and compared the manual with the
code. [review.md](review.md) covers the release itself.

## Code

No change was meant to alter behaviour, and none was timed. The tests of the affected classes and 64 simulation seeds passed.

| Finding | Action |
|---|---|
| The hand-off from a client loop to the commit pipeline was spread over `ClientConnection` and `StoreService`, which is the interface for adapters | `CommitDispatcher` |
| `RetryScheduler` kept the queues, and also the tokens, timers and durations of grants | `GrantTable` |
| A node's `Replica` also kept a queue of callbacks with timeouts | `RevisionWaiters` |
| `AdminClient` mixed its operations with conditions on the status | `StatusChecks` |
| The initial revision, the SHA-256 call and a connection's close timer were each written twice | Merged |
| `MirrorLagMonitor` named commit times `proposalNanos` after a reverted change; `ReadBarrier` named the published index `appliedIndex`; `ChangeFeed.publish` took batches that were not published | Renamed |
| Only a test called `ChangeCursor.copyIndexKey` | Removed |

`NettyConnection`, at about 415 lines, is the longest class of the product. Its handler and its senders share the state of a move
between loops, so a split would separate that safety argument from half of its code.

## Upgrade

Three nodes with TLS were formatted and filled by 0.1.0, stopped, and started with the new build.

| Check | Result |
|---|---|
| Rows, the index, `verify`, and resolving an id from before the upgrade | Correct |
| A 0.1.0 mirror that ran throughout; a 0.1.0 writer | Both read or committed afterward |
| 0.1.0 on an upgraded data directory | Refused: `unsupported membership format version 2` |
| 0.1.0 `restore` of a new backup | Accepted; that cluster was not started |
| A new mirror against 0.1.0 nodes | **It stays `NOT_READY`.** The nodes log `boolean must be 0 or 1, but is 2`. |

The subscription gained a third mode while the client protocol kept version 1. Raising the version would name that error, but
would also lock out every running 0.1.0 mirror during the upgrade. The changelog therefore says to upgrade the nodes first.

## Manual

| Finding | Action |
|---|---|
| `operations.md` described only a rolling upgrade, which the two versions refuse | It links to the steps in the changelog. |
| The changelog lacked four fixes, the new `OVERLOADED` case, and the changes to the heap, the bandwidth budget and checkpoints | Added |
| Operators were not told of the resident 1 GiB heap or the polling thread; the wire format lacked compressed frames | Added |
| `simulation.md` reported a run on a commit before the release | Removed; [simulation.md](simulation.md) has it. |

A script checked links, anchors, and the identifiers and options in the manual. Numeric limits were compared with the constants by
reading, and the metric names with a running node's.
