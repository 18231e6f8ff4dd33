# Origins, continuous backup and revert

## Problem

Operators could not say who had changed a permission, `compact` dropped the only record of earlier values, and a wrong job could be
undone only by restoring the whole store, which also loses every later revocation.

## Where a commit's origin goes

| Option | Verdict |
|---|---|
| A new change type inside the commit | A 0.2.0 mirror cannot decode it. |
| The identity once in each session, looked up by the transaction id | No bytes in a commit, but every mirror, watcher and backup would need the session table from its start. Writes through the etcd API have no session. |
| At the end of the batch's metadata | Clients would have to parse session changes to find it. |
| At the start of the metadata, behind `80 00` | Chosen. No varint is written that way, so old batches need no flag. |

The identity is encoded once for each connection, so a commit without a reason costs the leader one comparison and one copy, and a batch one
clock reading and one array. With 60 six-byte identities in random order and four commits in a batch, origins take 10.4 bytes of a
232-byte commit (247 MB of the 5,503 MB below). Their effect on latency was not measured separately.

The write path's test clock used to throw on any reading of the wall clock. It now steps by decades at each reading, so a decision that
depends on it still fails.

## The directory

The first idea was self-describing segments and no index. But then a truncated last segment looks like a crash, and a deleted last segment like
a backup that ended earlier: both answer `history` wrongly and silently. A catalog that is replaced after each sync tells them apart, for two
more syncs every 200 ms. It also remembers the retention, because a restart without the option would otherwise delete history.

Snapshots are downloaded from the cluster. Writing them from an embedded mirror would need no `admin` role, but gigabytes of memory.

`history` scans segments in parallel. A Bloom filter for each block would skip most decompression; it was not built, because the scan meets
the 10 s target on two cores. The cost is linear, so a week takes minutes unless it is narrowed.

All figures come from a 32-core machine that ran other jobs, at load averages of 10 to 65. The driver is
`cli/src/test/java/io/revmirror/cli/history/BackupDriver.java`, run with an installation's `lib/*` as its class path.

| `BackupDriver hour DIR`: 23,760,000 commits, 5.50 GB raw, 1.24 GB on disk | Seconds |
|---|---|
| Generating and writing it on one thread | 30.5 |
| `history devices/marked`, all cores, cached files, JVM start included | 2.1, 2.1, 2.1 |
| The same on 4 cores (`taskset`) | 3.3, 2.8, 2.9 |
| On 2 cores | 4.1, 4.5, 4.7 |
| On 4 cores, after evicting the files from the page cache | 4.4, 5.2, 4.3 |
| `history --identity api-17` on 4 cores | 3.4 |

| `BackupDriver live DIR`: one embedded node, two-row commits, one run of 40 s | Result |
|---|---|
| Commits a second in each 5 s | 24,983 to 25,012 |
| Most commits not yet synced | 10,097 in the first 5 s, then 5,240 to 6,615: the 200 ms interval |
| A second backup catching up with all 999,978 commits | 1.2 s |

## Revert

**Absent rows.** A guard on the mod revision protects a row that exists. If the job deleted a permission, and somebody later granted and
revoked it, `requireAbsent` holds and the revert would bring it back. The backup shows such changes only up to its end. So the revert follows the
cluster's stream from there, and commits with the stream's revision as its read revision: the leader's conflict window covers the rest. If the
cluster has compacted that part, existing rows are compared by mod revision, and deleted ones are skipped as unverifiable.

**Which value.** For a row written by the job, then by someone else, then by the job, the value before the range would undo the other writer's
change, which may be a revocation. Skipping the row would leave the job's value. It gets the other writer's value.

**Unique indexes.** Reverse revision order with halving on rejection is not enough: two rows that exchanged their entries can only move
together, and a shift of 1,000 entries only from one end. The revert extracts the unique entries of both values, and commits the strongly
connected components of the dependencies in order. Replaying each original commit backward would also satisfy the indexes, but would publish
every intermediate wrong value again.

| Fault planted | Test of `RevertTest` that failed |
|---|---|
| Guards only, no read revision | `rowRevokedBeforeThePlanSeesItIsNotRestored` |
| No dependency order | `restoresCyclesAndChainsOfAUniqueIndexAndSkipsEntriesTakenSince` |

**What remains.** A "revocation" of a row that the job had already deleted left no trace [until 0.4.0](revert-review.md). The plan is on the
heap: a million rows with 32-byte values ran with `-Xmx768m`.

## On real processes

`cli/src/test/hosts/revert-trial LAUNCHER PORT` runs five TLS nodes under `bench fleet` (3 mirrors, 600 transactions a second).
A prefix-limited identity imports a million wrong rows, half of them over existing ones, while the backup is killed and restarted. Another identity
changes or deletes 4,000 of them before the revert and 4,000 during and after it, and the cluster is compacted. The first revert is killed, and
so is the leader during the second.

| One run, at a load average of about 80 | Result |
|---|---|
| `history` of one wrong row, then of its identity | `nightly-import`, with exactly 1,000,000 changes |
| Preview | 996,000 pending and 4,000 skipped |
| The second revert, with its planning and the failover | 47 s: 990,300 reverted, 4,953 restored by the first, 4,747 skipped |
| All rows under the prefix against a list computed by `awk` | Equal, and a mirror's index has no wrong row |
| `export --backup` against a live export of that revision | Equal, and the backup has no gap |
| The fleet | 170,156 commits and 30,081 reads checked, no wrong answer, no refused read |

The fleet also had 185 refused or timed-out transactions and a p99 of 575 ms. The run does not separate the killed leader, the
overloaded machine, the import and the revert as their causes, so a revert's cost in latency needed [another run](#the-cost-to-a-fleet).

Three earlier runs failed in the driver: the benchmark refused a store that already had rows, then reported the other programs' revisions as
wrong answers (hence `--other-writers`), and then its 150 s of load ended before the revert.

## The cost to a fleet

At 505ba9b3, on separate machines: `fleet --other-writers` with 60 mirrors, 1 million records and 14 phases of 15 s. No transaction failed.

| Phases | Meanwhile | p50 (ms) | p99 (ms) | Echo p99 (ms) |
|---|---|---|---|---|
| 1, 3, 5 | Nothing; the first had a leader change | 9.9, 7.8, 9.2 | 43, 28, 38 | 13, 11, 20 |
| 2, 4, 6 | `backup --continuous` | 7.5, 9.0, 9.0 | 35, 42, 37 | 16, 20, 16 |
| 7, 8 | Also imports of 1.5 million rows, and the revert | 10.0, 8.8 | 53, 39 | 12, 11 |
| 9 to 14 | Nothing | 7.0 to 8.7 | 23 to 30 | 9 to 11 |

`history` named the wrong import's identity and its 1,000,000 changes. `revert` restored 999,000 rows in 17 s and skipped the 1,000 that had been
changed since. An export then equalled the expected rows. The rows were about 45 bytes and had no index; the import of a million took 8 s.
