# Open: a rolled-back store in another term is refused with `NO_QUORUM` instead of `FUTURE_REVISION`.

A model testing the client library found it. On real processes, 0.4.0 and 0.5.0 behave alike, and the commit never takes effect:

| The store that is behind | Error |
|---|---|
| Has another cluster id, or the leader and term that the client has accepted | `FUTURE_REVISION` |
| Has the same id and another term | `NO_QUORUM`; the message names the terms, and for a higher term both revisions |

**Cause.** Such a node looks exactly like a former host that has elected itself while the real leader is unreachable, so `TermFence` lets the client send it no commit.

| Considered fix | Why it was rejected |
|---|---|
| `FUTURE_REVISION` once the fence has read a lower revision | The code is not retryable, so applications would give up writes that succeed once the real leader returns. The fence also reads no revision in a lower term. |
| The same, only if such nodes hold the endpoints of all voters | A sole voter's former host can return at its endpoint. `ClientIdentityTest.supersededLeaderGetsNoReadOrWrite` requires `NO_QUORUM` there, as in 0.4.0. |

**Tests.** `FailoverTest.replacedClusterIsReadAndWrittenOnlyAboveTheOldRevision`. `rolledBackStoreInAnotherTermRefusesWithFutureRevision` is an expected failure.
