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

## What an old mirror's cache omits

The catalog of prefixes and the expiring flag are encoded so that a mirror of 0.5.0 ignores them. It therefore also omits them from its cached snapshot, and the digest covers only rows and
index entries. The library of 0.6.0 loaded such a cache, and from then on `listSchemas` was empty and `listIndexes` called an expiring index a plain one. The documented order of an upgrade leads there:
features may be used before the applications are deployed. The tests had opened a cache of 0.5.0 only in 0.5.0 once those features were in use.

| Option | Verdict |
|---|---|
| Ignore every cache of an earlier release | Each mirror would load from the store at the first deploy, although most stores use no new feature by then. |
| Add the catalog to the digest, or its hash to each probe | A wire change for a case that occurs once, and the reload would count as a digest mismatch. |
| **Before such a snapshot loads, read the catalog from a majority** | Chosen in 5c119e59. If the store has none of these entries, the stream drops any that the snapshot lacks. Otherwise the cache is ignored, also if its log would have supplied them. |

`CompatibilityTest` opens two caches that `record-omitting-cache` wrote with 0.5.0. Both tests fail without the check.

## The API of 0.6.0 against 0.5.0

The unchanged examples of 0.5.0, its Spring Boot service and the Java blocks of its README, tutorial, API page and revocation page passed their 11 tests on the library of 9eaee297.

| Comparison | Breaks |
|---|---|
| `javap -protected` of the exported packages of both releases' jars | `AdminClient.vouch`; the constructors of `MirrorStatistics` and `NodeStatus`; abstract methods in six types; four enum constants; and members that are no API. The changelog lacked the enum constants, `NodeStatus`, `BulkWriter` and `AdminClient`. |
| The options of every command, from picocli's model | Only those of `vouch`, which now prints the matching `recover` command. |

## New data of each release

`cli/src/test/compatibility/open-old-data EARLIER CURRENT TERM|KILL` writes random rows with a build of each release on three nodes: seven or eight indexes, deletes, values of 1 MB, binary keys,
etcd writes, a checkpoint and a log tail. It ends the nodes during a write load. The current release must give the same rows, revisions, index answers and changes, from the directories and from each backup,
and then serve a keyspace, a schema, an expiry and a lease. An index of which the earlier release omitted entries is compared only with a newly built one.

| Release | Signal | Seed | Current commit | Rows | Index results | Changes | Backups | Result |
|---|---|---|---|---|---|---|---|---|
| 0.1.0 | KILL | 18515 | 753503b3 | 9,115 | 70,486 | 4,619 | File | Passed |
| 0.1.0 | TERM | 27593 | bf5475e9 | 9,445 | 73,050 | 4,589 | File | Passed |
| 0.2.0 | TERM | 31720 | 753503b3 | 9,415 | 72,853 | 4,619 | File | Passed |
| 0.3.0 | KILL | 4260 | 9eaee297 | 9,056 | 78,857 | 4,658 | File, continuous | Passed |
| 0.4.0 | KILL | 29828 | 753503b3 | 9,339 | 81,675 | 4,682 | File, continuous | Passed |
| 0.5.0 | KILL | 3455 | bf5475e9 | 9,631 | 84,233 | 4,687 | File, continuous | Passed |

Three earlier runs failed in the driver: a heap too small for the options of 0.1.0, an empty answer of an index through an array in 0.1.0, and a starved shell that answered `NOT_READY`.
The other combinations of release and signal did not run.
