# Exchange messages with one earlier release, and open the data of all

**Problem.** 0.5.0 spoke three wire versions. A message's layout was spread over `writeTo`, `writeExtensionTo` and `writeSecondExtensionTo`, and its
decoder guessed the version from the remaining bytes, so a truncated frame decoded with default values. The commit path tested the cluster's
version in eight places. Each release would have added a method and a set of gates.

## Messages

| Option | Result |
|---|---|
| A third extension method | Fields can only be appended, and never to a record inside a list. `CommitRequest` ends with an optional field, which nothing can follow. |
| A version argument in every `writeTo` and `readFrom` | Changes about 70 messages, of which two need it |
| A schema and a generator, as Kafka has | A build step and a second language, for records whose codecs are two lines each |
| **`VersionedMessage`** | Only a message that differs takes the version, on both sides. The decoder gets the connection's version. |

`Hello` and `Failure` stay frozen: a release must decode them to refuse another. `WireFormatTest` keeps the frames that 0.5.0 pinned, and requires that
each decodes and encodes to the same bytes. Two needed care. The sample of `CompressedBatchFrame` holds no valid zstd data, so only the current file pins it.
A `NodeStatus` of 0.5.0 always decodes as `OUTDATED`, so its frame has that state.

## The gate

Membership format 6 records that every member has run 0.6.0. Formats 1 to 4 decode as 5, so a cluster that was stopped on 0.1.0 to 0.4.0 starts
as one of 0.5.0 whose members have all been upgraded: nothing is converted, and the leader repairs the indexes at once. That is safe because no node
before 0.5.0 can connect. It assumes that no such node still runs beside a 0.5.0 node, which the upgrade steps exclude.
Refusing those directories until 0.5.0 had run on them was rejected: it saves no decoder, because old log entries and backups remain.

## What the deleted gates had taught

- A release must not accept more values than the previous leader can parse. 0.4.0 accepted the instant `+0200`, and a 0.3.0 leader could then neither change nor delete the row.
- A fix in the leader does not reach old mirrors. Mirrors of 0.4.0 answered from an index that [omitted rows](bug-empty-array-hides-row.md), until the leader listed a
  violation of the empty key, which they did refuse. Mirrors of 0.3.0 ignored even that. The repair drops such a stored violation in its first step.

## Tests

The writers of old formats are gone, so their decoders are tested on stored bytes: `CompatibilityTest` opens a data directory, a backup and a cache that each release
wrote, and `MembershipTest` and `SessionTableTest` hold hexadecimal fixtures. `EmptyJoinRepairTest` builds the old index itself. Its first fixture put all entries
into the main tree, and `IndexVerifier` reported what looked like a race in the repair: entries with a null field belong in the null tree.

## On real processes

`cli/src/test/compatibility/rolling-upgrade [--no-faults] PREVIOUS CURRENT`, from 0.5.0, with five TLS nodes, 200,000 rows and all processes on four saturated cores. One run each.
Two mirrors and a `StoreClient` of 0.5.0 transfer amounts between 200 accounts, and check the sum and the revision of each read.

| Run | Reads | Transfers | Refused reads | Failed transfers | Wrong reads |
|---|---|---|---|---|---|
| `--no-faults`: each node restarts once, and leaders of both releases alternate | 262,248 | 194,298 | 0 | 0 | 0 |
| With wiped nodes, a downgrade and a reboot of all nodes | 453,348 | 309,338 | 17,341 | 45,252 | 0 |

The second run includes the time without any node. The first run found that `status` still called an upgraded cluster 0.5.0. The data commands of 0.6.0 fail while the leader runs 0.5.0,
like any new `StoreClient`. A three-node cluster of 0.4.0 that was stopped and started on 0.6.0 repaired its index and passed `verify`.
