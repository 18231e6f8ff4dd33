# A saturated leader's sockets on their own loop

## Problem

The local benchmarks have no TLS, and `LeaderCostTable` had only two followers. With four followers and TLS, as in production, the sockets took 27% of the leader's core loop:
16% in system calls, 7% in encryption and its copies, and 4% in reading. That work needs no order among the connections, and none with the decisions.

## Options

| Option | Verdict |
|---|---|
| Peer sockets always on another loop | Not built. Each commit would pay [two hand-offs](wake-ups.md) on the leader and two on a follower, at any rate. |
| Large requests on a link's second connection | Not built. Requests would be reordered, and that connection must stay silent to measure loss. |
| The pipeline on its own thread | [It gains about as much](peak-rate.md#the-pipeline-on-its-own-thread), but divides the state that decides commits. |
| **A leader moves its sockets while it is saturated** | Built. Only bytes and decoded messages cross threads, and Raft tolerates their delay. |

`LeaderPlacement` already measures the share of time in tasks, which omits socket calls and so does not react to the move. The sockets move at 50%, and return below 33% or when the term ends.
Each moves at its next message. `PeerSocket` queues the events for the core loop in order, and drops those that follow a local close.

Netty suspends the encryption of a large write, and resumes it from the listener of a promise, which we expect to run on the loop that created it. So a connection moves only while it has no unsent bytes.
That is a precaution: the TLS test also passes without it, since its loopback socket accepts each write at once.
`NettyConnection` also read `moving` before `loop`, which was safe only for a single move.

## Result

`time-leader-cost CLASS_PATH 700 70000 -DnodeCount=5 -DtlsDirectory=DIRECTORY`, alternated on 12 vCPUs of a shared VM:

| | Sockets on the core loop | Moved |
|---|---|---|
| Core loop, µs | 7.52, 8.72, 7.61 | 5.53, 6.64, 6.05 |
| Socket loop, µs | | 2.07, 2.47, 2.35 |
| Committed a second | 111,575, 96,102, 108,214 | 138,922, 104,669, 121,597 |

### With the other changes, in a fleet

`profile-fleet DIRECTORY 70000,120000 --records 500000` on 24 vCPUs, without TLS or the AOT cache, in the order old, new, new, old. The new version is 43dd4be0 with this change,
[the overlay](unpublished-batches.md) and [the bound of lock queues](lock-queue-cost.md). The host withheld 1 s, and no answer was wrong.

| | 43dd4be0 | New |
|---|---|---|
| 70,000 from a cold start: p50, ms | 3.2, 3.0 | 2.5, 2.4 |
| p99, ms | 908, 310 | 14, 61 |
| Committed of 120,000 | 115,607, 95,469 | 117,988, 99,106 |
| p99 there, ms | 1,078, failures | 510, failures |
| Median wait for the core loop there, ms | 0.8, 1.4 | 0.6, 0.7 |

The old version was still draining its warm-up's backlog at 70,000. **The capacity of 120,000 is not shown.** At that rate, runnable threads waited for 10 to 13 processors,
so these runs measure the 24 vCPUs more than the leader. Neither 32 vCPUs nor separate machines were timed.

## What it costs

While the sockets are moved, a commit has two more hand-offs on the leader, and the node has one more busy thread. Below the threshold each peer message costs one volatile read.

## Tests

`PeerSocketTest` moves a socket 40 times among large messages, `MutualTlsTest` 100 times with TLS, and `SaturatedLeaderTest` replicates through the moved sockets.
Sixty simulation seeds passed with a leader that was forced to move its sockets every seven ticks.
`LeaderCostTable` with five nodes and TLS ended without a failure or a warning while its leader was forced to move them every two ticks.
