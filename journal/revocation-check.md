# Trying to undo a revocation

## Problem

The changes of 0.4.0 were tested by their authors. A model that wrote none of them followed the manual on local clusters of one and three
nodes, and tried to make a successful revocation leave or regain access. Each trial ran once unless a count is given, at 9e8480b3 or cac96b08.
The scripts were not kept in the repository; the steps are below.

## What held

| Trial | Result |
|---|---|
| The class of [revocation.md](../docs/revocation.md) on three mirrors and a `StoreClient` that also grant and read, while the leader is killed, paused or cut off 8 times | 832 revocations. None of 167,840 later reads gave access, and no grant remained. |
| 16 ways to revoke, 6 times each, on a mirror behind a delay of 25 ms and on a `StoreClient`: queries, counts, pages, guards, asynchronous and throwing bodies, bulk writers, prefix deletions, a recreated index | No grant remained. A control that used `read` on the mirror left 6 of 6. |
| A barrier while a mirror is suspended, cut off or cannot receive | It took about 2.1 s, and the mirror's next read was right or `STALE`. |
| The put of a killed client, 11 s late; puts to a store that an older copy had replaced | No effect |
| A plan saved before `delete KEY`, `delete --prefix`, `txn` or the documented revocation, and applied after a failover; a revert across a gap | Each revoked row was skipped. |
| A revert with the times that `history` printed | It included the job's first commit. |
| `export --time` with a suspended backup, and after a leader whose clock was two days ahead | The right rows, or an error |
| Restores of a snapshot, a directory and an earlier revision; deleting every file of a running backup | Identities stayed revoked. The backup recovered and reported a gap. |
| UUIDs, enums, numbers, booleans and instants in other spellings; an index on `/User` over rows with `user` | Matched or refused; "no row matched" |

## Faults that are fixed

| Fault | Fix |
|---|---|
| A killed `identity reinstate` arrived 12 s late and undid a later `identity revoke`. | [A limit on the connection's age](current-transactions.md#deadlines-p9), written meanwhile; the same trial then passed. A deadline on the leader's clock was also built, and dropped because it changed two messages for the same effect. |
| A row that the library had written was unreadable if a `byte[]` member was empty or indexed. The spelling check took Base64 for an integer. | A `byte[]` is a scalar. Of 24 other classes, every value that could be written, with or without an index, was then read back. |
| A stored 200 decoded to the `byte` -56, for which a query missed the row. | It is refused. |
| A delayed etcd transaction deleted `revoked/bob` and put a grant after `etcdctl` had failed or been killed. Access returned, 3 of 3 times. | A write needs a recently acknowledged HTTP/2 ping (`WriteGate`), and a canceled one is not forwarded again. A ping before each write would cost a round trip each. Trusting a new connection was rejected, as its request may have waited in the listen backlog. So was any acknowledgment within 1 s: with a short timeout, it can precede the cancellation in one delayed burst. The leader's queue still uses its own 4 s. |
| At the memory quota the documented revocation was refused, because its first command creates a row. | A small update may create one row if it also deletes a key, and the recipe does so. Inserts would use up headroom for any small row, for one with a reason, or for one with an empty value. |
| `identity revoke` with a mistyped name reported plain success. | It prints `UNKNOWN IDENTITY` unless a node has seen the name since its start. Open connections alone would miss a job between two runs. |
| A stored `{}` or `{"b":null}` decoded to a `boolean b` of false, for which a query missed the row. So did a field's initial value, and a `Locale` or `URI` in another spelling. | [Refused if an index reads the member](typed-encodings.md#defaults-and-other-classes) |

## What remains

| Steps | Result | Why it is left |
|---|---|---|
| Kill a client whose put is delayed; delete the prefix and wait for the barrier; deliver it within its timeout | The grant exists. A killed import wrote 1,560 rows this way. The row `revoked/USER` still denies access. | The write is concurrent with the deletion. Bulk commits could validate prefix deletions as a revert does, but every prefix deletion would then rerun them. |
| A job deletes a grant; revoke through an index, or with etcd's delete; `revert --yes` | The grant returns. The preview lists it with the entry that it joins. | An empty query leaves no record. Refusing `--yes` whenever a row joins an entry would refuse most reverts. |
| During an upgrade, write `+0200` under a new leader; make a 0.3.0 node the leader | The row cannot be changed or deleted, and `verify` fails. With all nodes upgraded, `verify` passes. | Nothing reports a false success. |
| On a lagging mirror, return `txn.getRevision()` from a body that writes | The number is below a commit saved before the call. | It is the read revision. `CommitResult.revision()` is current. |

## Changed tests

| Change | As strict? |
|---|---|
| `makeExpensive` uses guards instead of deletes | Yes. In `CommitModelTest`, 5,904 expensive requests caused 6,621 evaluations on the worker. |
| The simulation's `commitWithoutChanges` uses a guard | Yes. It is still a commit that reaches the leader and takes no revision. |
| `CommitModelTest` advances 2 ms instead of 0.2 ms | Yes. With 0.2 ms a scan overtakes a paced request, while the model assumes the order of submission. No assertion changed. |
| `OverloadTest`, `PacerTest` | Yes for what remains, and the limit is now pinned to 2.9-3.001 s. The removed cases tested the removed saturation mode. |
| `FlowControlTest` | One property less: that long evaluations pause while others commit. That pause was removed, and only `PacerTest` checks that its successor protects ordinary commits, on a model. |
| `OutboundQueueTest` is removed | Its budget is gone, and `BacklogLimiterTest` covers the remaining bound. That is 512 MiB in all, where the budget allowed 256 MiB above 16 MiB for each connection. |

## Not tried

A second independent check ran by mistake on a build from before the fixes above, so it reproduced the faults and verified no fix. It raised one open question: a
reinstatement that is delayed by less than 2 s may still undo a revocation.

Mirror caches and peer transfers, disk quotas, a full backup disk, late `vouch` or membership requests, Jackson 3 mappers on a cluster, clients of
0.3.0, and the race behind "the view is closed".
