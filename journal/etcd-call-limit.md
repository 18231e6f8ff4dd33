# Writes that an etcd client queued

## Problem

A node advertised 1,024 streams for each HTTP/2 connection. A gRPC client queues further calls, and grpc-java sends each with the timeout that it computed before that wait.
A `Put` with a timeout of 2 s that left the queue after 1.9 s thus got 2 s more, and a paused leader applied it after its caller had given up. The [pings](bug-late-etcd-write.md)
that bound delays on the network cannot see a delay in the client.

## Options

| Option | Verdict |
|---|---|
| A higher advertised limit | The same fault at another number. |
| Distrust the timeout of a call that takes the last free stream | Several streams may have ended since; the node cannot know the wait. |
| Enforce the limit in Netty without advertising it | `REFUSED_STREAM` becomes `UNAVAILABLE`, which does not tell a client to send less. |
| Advertise none, and answer further calls with `etcdserver: too many requests` | Chosen. etcd's clients know that error, and the write has not been applied. |

The advertised limit also bounded the streams of a client that never reads, since a refused stream remains until its trailers are written. Such a connection is now closed at 4,096 streams.
Closing at that count alone would punish a burst whose refusals are merely not flushed yet, so the socket must also be full.

The price: a program that starts over 1,024 calls at once on one connection gets refusals, where its library used to queue them.

Tests: `EtcdServerTest.callBeyondTheLimitOfAConnectionIsRefusedInsteadOfQueued` and `EtcdEndedStreamTest.clientThatOpensStreamsWithoutReadingIsDisconnected`.
