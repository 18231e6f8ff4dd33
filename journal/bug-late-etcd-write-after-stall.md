# An etcd write that was first on its connection, or followed a pause, could commit after its timeout.

[Two](bug-late-etcd-write.md) [earlier](bug-late-write-of-busy-connection.md) fixes left this case, and rejected two remedies without trying them. A model that listed the open bugs asked for both.

**Cause.** A node pinged only for writes, so it could not distinguish a delayed request from an idle client, and counted the timeout from the arrival.

## Trials

`journal/drivers/late-etcd-write/run`: three nodes, a timeout of 2 s, and three writes through a follower for each client and case. The clients were etcdctl 3.4.23, jetcd 0.8.7, and etcd3 1.1.2 without its own retries.
etcdctl opens a connection for each write, and the others had been idle for 2.5 s.

| Build | Late: delayed by 1.2 s to the follower, and 1.2 s to the leader | Failed: delayed by 1.2 s once | Failed: 900 KB, no delay |
|---|---|---|---|
| Before | 9 of 9 | 0 of 9 | 0 of 9 |
| Constant pings, and `UNAVAILABLE` if one is overdue | 0 of 9 | 8 of 9 | 0 of 9 |
| No pings, and `REFUSED_STREAM` unless one was acknowledged within half the timeout | 0 of 9 | 0 of 9 | 3 of 9, all of etcdctl |
| Kept: constant pings, and `REFUSED_STREAM` if one is overdue | 0 of 9 | 0 of 9 | 0 of 9 |

No build refused a small write without a delay, or one of jetcd or etcd3 that had just been suspended for 2.5 s. The driver also counts a few failures from etcd3's circuit breaker, which earlier errors had opened, in every build.

**Wrong guess.** The first driver found no late write in the old build either. An idle follower has no current token of the leader, so its first attempt only fetches one. Another client must be writing.

## Fix

`ConnectionPinger` pings each connection every 250 ms, the first time as of its acceptance. A write that arrives while a ping is overdue by a quarter of its timeout
gets a new ping and `REFUSED_STREAM`. Its library repeats it with the remaining timeout, which then counts from that ping. A shorter stall is subtracted from the timeout.

The refusal needs a user agent of the three tested libraries, and at most 250 KiB: grpc-go keeps 256 KiB for a repetition. It happens only after a stall, so a proxy that passes on the user agent but repeats nothing loses no ordinary write.

**Cost.** Up to 2,000 pings a second for each node; their processor time was not measured. Above 500 connections the interval grows, to 8 s at 16,384. A write that the network delays twice, or whose client has disabled retries, fails with `UNAVAILABLE`.

**Still open.** A write can be late by the ping interval and two round trips. A larger write, or one of another library, can be late by its delay less a quarter of its timeout.
For these, a stalled network and a client that reads only during calls give the same frames at the same times, and a refusal would fail that client's writes.

**Tests.** `EtcdStalledWriteTest` and `WriteGateTest`, whose `delayedWriteThatCannotBeRepeatedExpiresWithItsClient` is an expected failure.

Open: a model sent 120 puts of 200 KB on one grpc-java channel during a stall of 4.5 s, and 37 failed with `UNAVAILABLE`, unapplied. The node checks the size of each request,
but the library repeats only 16 MiB for each channel. 0.6.0 saved them all.
