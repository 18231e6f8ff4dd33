# A transaction that waits in a read is a queued write

**Problem.** With three of five nodes paused for 8 s, a `StoreClient` began transactions that read and then wrote. None failed, and all were saved when the majority
returned. Only the commit tested for a lost majority. The first read of the body asked one node after another until the read timeout. A mirror has no such
wait: its reads are `STALE` after 2 s.

| Option | Result |
|---|---|
| Test once, as the transaction starts | One that starts in the first 2 s still waits for the whole read timeout. |
| Fail every read of a `StoreClient` | A client that reaches only followers can read linearizably, and would lose that. A read that waits harms nothing. |
| **Fail the opening of a transaction's view** | It ends as soon as no leader has been reachable for 2 s, the test that commits use. A failover takes less. |

A leader that is paused together with the majority counts as reachable until its link times out, after 8 s. So the opening also ends with the first `NO_QUORUM`, which a node sends
after 2 s. By then the other nodes were asked too, and one with a majority would have answered or be sending. In those 8 s a transaction thus waits 2 s, plus 300 ms for each paused node that it asks first.

**Tests.** `MajorityLossTest`.
