# Simplification

The product had grown by about 3,000 lines since 0.3.0. Line counts are net, for `src/main`, from `git show --shortstat`.

## Server, protocol and etcd API

| Commit | Change | Lines |
|---|---|---|
| d78b966 | One memory budget for a node | -14 |
| 03afb66 | One message table instead of nine | -47 |
| 62588e6 | Constructors and setters that only tests used, pass-through methods, a second connection limit, a second range lookup | -119 |

We expected far more. A scan of the bytecode for members that `src/main` never uses found about ten, and no unused parameter or constant.
A search for repeated lines found little but field assignments and record components.

### One memory budget

Native requests (256 MiB), etcd requests (128), unary responses (256), watch responses (128) and watchers (128) now share one `MemoryBudget` of
256 MiB. Most of the old code measured bytes and did not limit them, so little of it could go.

Sharing lets one kind of client affect another. Three rules bound that:

- Any client that finds no room first cancels responses that have been unread for 2 s. Otherwise stalled etcd clients would block native commits for good.
- One charge takes at most half of what is free. Otherwise four range responses of 64 MiB would fill the budget.
- All watch responses count as one client, and all watchers as another, which keeps their former 128 MiB on an idle node.

The responses of etcd writes cannot be refused, so they can still exceed the budget. Until they are 2 s old, other clients' large requests are then refused, and
watch streams with unsent responses are evicted. One etcd connection may now hold 128 MiB of requests instead of 64. We did not measure mixed load at the limit.

| Left separate | Why |
|---|---|
| 48 MiB of forwarded requests | It is the window of one connection, and must stay below the 64 MiB at which the leader stops reading it |
| Incomplete frames, now a `Semaphore`, and `BacklogLimiter` | The transport can only close a connection, which would make the outcome of its commits unknown whenever another client fills the budget |

Unsent frames were counted twice. The older count (256 MiB beyond 16 MiB a connection) closed whichever connection sent next, and is gone with its test.
`BacklogLimiter` remains: it allows 512 MiB, and closes the connections that have been silent longest.

### Derived message encodings: rejected

Each layout is written three times: as record components, in `readFrom` and in `writeTo`. c4d9b6d derived it by reflection for 42 infrequent
types, with identical frames, and saved about 350 lines. 9e0e6ec removed it again, because reflection is slow on its first use. In three alternated runs
against 0.3.0 on a busy machine, a new JVM took 78-159 ms instead of 3-10 for its first `Welcome`, 48-71 ms instead of 0.1 for its first annotated record, and
1-6 ms for each further type. A node would pay that on a loop that carries commits.

### Examined and kept

The interfaces with one implementation (`FloorChannel`, `QuotaSource`, `CommitObserver`, `SegmentSource`, `Procedure`) cross a package or module boundary, or also have lambdas.
The index upgrade and the first session format serve stored data. `PemDecoder` stays because the JDK's decoder is a preview API.

## Splitting classes before 0.2.0

A model that had written none of the changes since 0.1.0 read the paths of one commit and one read. No change was meant to alter behaviour, and none was timed. The tests of the affected classes and 64 simulation seeds passed.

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
