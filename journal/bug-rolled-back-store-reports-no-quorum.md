# A rolled-back store in another term is refused with `NO_QUORUM` instead of `FUTURE_REVISION`, which is intended.

A model testing the client library reported it as a lead. On real processes, 0.4.0 and 0.5.0 behave alike, and the commit never takes effect:

| The store that is behind | Error |
|---|---|
| Has another cluster id, or the leader and term that the client has accepted | `FUTURE_REVISION` |
| Has the same id and another term | `NO_QUORUM`; the message names the terms, and for a higher term both revisions |

The second code is intended. Such a node looks exactly like a former host that has elected itself while the real leader is unreachable, so the client sends it no commit.
`FUTURE_REVISION` is not retryable, and would make applications give up writes that succeed once the real leader returns.

Tests: `FailoverTest.replacedClusterIsReadAndWrittenOnlyAboveTheOldRevision` and `ClientIdentityTest.supersededLeaderGetsNoReadOrWrite`, which requires `NO_QUORUM` in 0.4.0 too.
