# Wake-ups and packets per transaction

## Problem

On virtual machines a socket write or a thread wake-up costs tens of microseconds, far more than
validating or applying a transaction. A mirror's transaction woke its loop three times: for the
request, for the leader's reply and for the batch.

All figures are from a shared 32-core machine at a load average of 40 to 180, partly beside a runaway
process. System call counts from the echo test are reliable; CPU times are not.

## Completing a commit from the stream: kept

The caller waits for its batch anyway (P6), and the batch carries the transaction id. So a mirror
ends the attempt when it applies the batch, and lets the leader hold `Committed` for up to 100 ms.
The leader then writes at most 10 packets of such replies a second to each mirror, whatever the
rate. Conflicts, failures, commits that may change nothing and direct clients are answered at once.

Dropping the reply altogether was rejected: a mirror whose stream stalls would have to resolve.

| `bench fleet`, 8 mirrors, 100 txn/s, alternating runs | Before | After |
|---|---|---|
| `write` calls on the leader per transaction | 21.2, 19.9, 22.3 | 20.1, 20.8, 21.8 |

That shows no gain beyond the noise. At this rate the expected saving is about one call in 21,
because heartbeats, probes and unbatched replication dominate. Runs at 800 and 1,500 txn/s were
unusable: one build had a p50 of 6 ms and then 132 ms.

On 66 virtual machines, at 6,000 txn/s with a million rows, p50 was 22.2 and 23.2 ms with the change
and 27.2 ms without; under another retry policy it was 26.9 and 31.9 ms with it and 24.2 ms without.
That too is within the noise. The change rests on the packet bound alone.

## Publishing once per read burst: not built

Applying batches of two rows to an engine without indexes took 1.97, 1.84 and 1.77 µs with a
publication each, and 1.56, 1.58 and 1.51 µs with one in eight. A publication costs about 0.3 µs,
or 0.2% of a core at 6,000 batches a second. Probes would have needed a second path.

## Socket and TLS implementations

One thread hands a 400-byte request to a loop and waits for the echo. CPU time of all threads:

| Variant | µs per round trip | System calls, without futexes |
|---|---|---|
| NIO | 68-182, median 130 (9 runs) | 11.8 |
| Native epoll | 41-141, median 78 (9 runs) | 7.9 |
| NIO, `sun.misc.Unsafe` allowed | 139, 94, 70 | |
| NIO, JDK TLS | 112, 59, 119 | |
| NIO, BoringSSL | 116, 60, 144 | |

Epoll was cheaper in all nine pairs. Netty's NIO loop calls `Selector.wakeup` again after each
wake-up, so one wake-up is two `eventfd` writes, two reads and two `epoll_wait` calls; epoll needs
one write and one wait. `Unsafe` and BoringSSL showed no gain, so neither is required.
Release 0.1.0 kept NIO after [an inconclusive trial](write-path-latency.md). Epoll came with
[batch spacing and polling](latency-breakdown.md), which need its timers and its cheap wake-ups.

Wrong turn: the first `fleet` runs of the epoll variant loaded the unpatched library directory.
Their `write` counts equalled NIO's, which gave that away; they are not reported.
