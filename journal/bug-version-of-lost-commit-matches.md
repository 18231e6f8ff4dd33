# After a `recover` that lost commits, an etcd comparison matches the `version` of a lost commit. Open.

A model found it while testing [`recover`](recover.md). A client reads a row at version 2. That commit is lost, another put gives the row version 2 again, and the client's comparison succeeds.

**A node cannot distinguish it.** A comparison holds only the key and the number. The node receives the same request, on a new connection, in two executions:

1. The client read version 2 after the recovery. The comparison must succeed.
2. It read version 2 before the recovery. The comparison must fail.

| Remedy | What it breaks |
|---|---|
| Refuse comparisons of `version` on rows that were written after a lossy recovery | In execution 1, a compare-and-swap loop never ends. |
| Raise every row's version beyond all lost ones | The lost keys and their counts are unknown, so it is every row, by an arbitrary bound, and new rows too. `version` then counts no writes, and `version = 1` no longer means "created and unchanged". |
| Accept only versions that the connection has read | Comparisons through another node, by another process, or after a reconnection |

etcd has the same property without any fault: a delete and a put repeat version 1. So a `version` identifies no write in either store. The mod revision does, also across a recovery.

Test: `EtcdAmbiguousRevisionTest.laterPutDoesNotProduceTheVersionOfALostCommit` is an expected failure.
