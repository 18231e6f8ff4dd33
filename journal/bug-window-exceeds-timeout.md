# A client whose send window held more than the system completed in a few seconds committed almost nothing, and got `OUTCOME_UNKNOWN` and `NO_QUORUM`.

A model found it while looking for a stall that feeds itself in [a burst across a failover](client-window.md#a-burst-on-a-saturated-machine-not-solved). It had once failed
`PromiseTest` on starved cores. On four shared cores, the saturated fault test (seed 3004) failed in its set-up in the same way: one mirror could not commit in 90 s.

**Reproduction.** In the simulation, a `StoreClient` on a link that carries 35.5 commits a second offers 70. A window of 512 takes 14 s there.

**Causes.**

1. The window stayed full whatever the latency, so the system worked on calls that expired.
2. A request that waited 4 s behind others counted as lost. The client closed the connection, which discarded all its replies, and the handshake queued behind the old requests.

**Fix.** While the call that ended last took over a quarter of its timeout, the window is 16. The reply timeout restarts while earlier requests are being answered and no later one is.

| Offered a second | Commits in 5 s, of 178: before | After | After, with slow start |
|---|---|---|---|
| 70 | 0 to 338, 128 on average; unknown outcomes | 177 or 178; only `OVERLOADED` | The same |
| 400 | 0 to 158, 43 on average; unknown outcomes | 0 to 178, 99 on average; unknown outcomes | 177 or 178 after the first window |

**Cost.** A client whose every commit takes over a quarter of its timeout has 16 in progress. The first fix also counted 1 s as late. A model that checked it
slowed the nodes' syncs to 700 ms, and up to 1,629 of 2,000 commits that 0.4.0 saved were refused. Half of the timeout failed `GoodputTest`. A connection that goes silent just after a reply may be closed after 8 s instead of 4.

**Not fixed then, but [later](burst-admission.md).** One timely call restores the whole window, so a load of many times the capacity fills it again at once. Growing the window by one for each timely call (slow start)
fixes that in the simulation, but is a congestion controller, and was not adopted. No rule of this kind helps the first window, which is sent before any reply.

**Failed attempt.** Keeping the connection after a timeout if any reply had arrived: the late replies were still discarded, and the resolutions queued behind the whole window.

**Hot keys: not reproduced.** With one or three hot keys at up to 60% of their capacity, a fourfold burst and a killed or paused leader, the queues drained within 5 s of the burst's end.
Code takes no time in the simulation, so this does not exclude a stall that needs the higher CPU cost of retries. The benchmark on 32 cores was not repeated.

**Tests.** `GoodputTest`. `slowLinkStaysFullyUsedAtTwiceItsCapacity` fails without the first rule, and `requestsThatAreQueuedBeyondTheReplyTimeoutAreStillSaved` failed before both.
`slowLinkStaysFullyUsedAtElevenTimesItsCapacity` was an expected failure until that later fix.
