# etcd watches: order and memory

## Going backward

After a restart, a 0.2.0 node answered from its checkpoint until it had replayed its log: revision 49 after it had served 642.

| Option | Verdict |
|---|---|
| Wait until the node has applied its own log | Not enough: a node applies what a majority has synced, even before its own sync |
| Persist the served revision | A sync on the read path |
| Refuse serializable reads whenever the node is not ready | Breaks their one purpose, to work in a minority |
| Treat local reads as linearizable until one has succeeded | Chosen (`MonotonicRevision`) |

A read barrier before every new watcher would make "from now" exact across nodes. It was rejected: a client that sends a put
without waiting for `created` would race the barrier and could lose that event. Only a node that is known to lag waits.

A progress request used to be answered with the lowest revision of the stream. etcd's Go client (`client/v3/watch.go`) copies
that revision into every watcher, and etcd's server (`progressIfSync`) sends nothing unless all are synced. Revmirror now defers
the answer until they are. All four tests of `EtcdMonotonicityTest` fail on 0.2.0.

## Stalled streams

grpc-java copies a message for each call, and a stream looks ready until it has been given the message that stalls it.

| Option | Verdict |
|---|---|
| One budget that senders wait for, with a timeout for stalled streams | 2,500 copies of 2 MB fill 128 MiB about 37 times, and a healthy watcher waits for as many timeouts |
| A budget for each connection | No total bound, and no help for a healthy stream on the same connection |
| Smaller fragments | Only for clients that ask for fragments |
| Write DATA frames through Netty from shared bytes; reset the oldest stalled streams above a total | Chosen. It costs about 200 lines below gRPC's API, which also has no way to discard a call's unread messages |

`StalledWatchDriver ADDRESS PID 2500` (etcd-api's test sources) against one local node, one run each on a shared machine:

| Version | Resident before the 2 MB commit | 3 s after a reading stream got it | Stalled streams that later got their events |
|---|---|---|---|
| 0.2.0 | 320 MiB | 2,431 MiB | 2,500 |
| 0.3.0 | 291 MiB | 521 MiB | 2,500 |

The driver did not reproduce the failure of healthy watchers that the first report of this problem had, at 4.5 GB.

Siblings:

- Each watcher had its own subscription, and so could hold its own log extent of 256 KiB or more. A stream now has two, for current
  and for replaying watchers, and drops them after 20 ms of stall.
- Each watcher examined every change. A batch is now sorted once for each event loop.
- A limit on the `prev_kv` bytes of one revision was written and removed again: the rows that a commit replaces are already limited.
- Unread `Range` responses were bounded, but at the bound they blocked all writes for ever. They are now canceled.
- A stalled native subscriber held 1 MiB plus a batch, outside the listener's budget. `BacklogLimiter` bounds the total.
