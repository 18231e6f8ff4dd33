# The independent audit

## Problem

The authors of a system test what they thought of. This audit was written by a model that wrote none of the product: it
lists the promises, records what client processes send and receive under faults, and checks the record with code of its own.
[docs/guarantees.md](../docs/guarantees.md) describes the test, and [planted-faults.md](planted-faults.md) shows that it can fail.

## Promises

| Source | Promise | Checked by |
|---|---|---|
| guarantees.md | P1 to P9 | The checks of the same names |
| java-api.md | `readAtLeast` returns at least its revision | P7 |
| java-api.md | A pinned snapshot never changes | P4 |
| java-api.md | Every read of a `StoreClient` is fresh | P7 |
| java-api.md | A body is never rerun while an earlier attempt could commit | P9 |
| java-api.md | Guards and increments apply at the commit's own revision | P3, P1 |
| java-api.md | An id saved by `beforeCommit` resolves after the process dies | P2 |
| java-api.md | A `BulkWriter` has saved its first `getSavedCount()` writes | P1 |
| java-api.md, etcd-api.md | Listeners and watches get every commit in order, or notice of a gap | Notifications |
| etcd-api.md | Reads are linearizable, comparisons are atomic, and "no leader" means not applied | P7, P3, P9 |
| consensus.md | An old or empty disk does not vote; the cluster resumes by itself after all nodes restart | P1, P9, progress |
| snapshot-transfer.md | A restart from a cache and a reload give the store's state | P4, P5 |
| operations.md | Transferring the leadership and adding, promoting, removing and replacing members keep P1-P9, and clients find new members | P1-P9 and progress, with `--operations` |
| consensus.md | A node's former host counts for nothing when it returns | P1, P9, with `--operations` |
| operations.md | A backup has all rows and indexes at one revision, with every earlier commit; a restore keeps row revisions and continues above the old cluster | Backups, with `--operations` |
| concepts.md | No commit puts two rows into a unique entry, whichever API sends it | Unique indexes, with `--unique-percent` |
| security.md, etcd-api.md | Roles and prefixes limit reads, writes and index changes | Access control, with `--operations --tls` |

The recorded histories do not cover these promises:

| Promise | Covered by |
|---|---|
| A corrupt disk is recovered; a failed write or sync stops the node | `SimulationTest`, `DamageRecoveryTest`, `DiskFailureTest` |
| Conflicts and unique violations are never false | `CommitModelTest`, `DeferredCommitModelTest` |
| Compound, typed and multi-valued indexes | `QueryModelTest`, `CommitModelTest` |
| `vouch`; running mirrors follow a restored cluster | `DisasterRecoveryTest` |
| Growth to more voters waits for safe configurations | `GrowthRuleTest` |
| Certificate verification and expiry; ownership of transaction ids | `MutualTlsTest`, `AccessControlTest` |
| Import, export and the `watch` command | `ImportExportTest`, `WatchCommandTest` |
| The rest of the etcd API | `EtcdDifferentialTest` |
| Data of 0.1.0 opens | `CompatibilityTest` |

Mirrors have cache directories and peer addresses, but the test does not count how many loads used them. A backup is
restored on one node, not five.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| What committed? | The stream or `resolveCommit`, which are under test | A receipt row in each attempt. It adds one write to each transaction. |
| How are histories ordered? | A search for a serial order, which is exponential | Replay in revision order. Real-time order comes from one machine's monotonic clock. |
| How is the record kept small? | Whole results | A count and a 64-bit checksum for each query, and a new cluster every 125 faults |
| How are links cut? | Firewall rules, which need root and affect the whole machine | A TCP proxy on each link, which can also deliver bytes late |

## Runs

All local runs shared 32 cores with builds and benchmarks, at load averages of 35 to 170. Their rates are not performance
figures. A rate is what the mirrors offered; a client that is stopped, stale or without a majority commits nothing.

| Run | Seed | Rate | Faults | Committed | Result |
|---|---|---|---|---|---|
| 1 | 1 | 2,000 | 12 | 22,880 | Passed |
| 2 | 1 | 6,000 | 125 of 500 | 502,412 | Failed: test defect 1. Also showed product finding 1. |
| 3 | 1 | 6,000 | 250 of 500 | not kept | No violation; stopped by us to test newer code |
| 4 | 2 | 2,000 | 15 | 37,972 | Passed; the first with jetcd and the stricter P2 check |
| 5 | 1 | 300 | 0 | 4,908 | Passed; one external node with TLS |
| 6 | 3 | 6,000 | 145 of 500 | 629,252 | Failed: test defect 3. Also showed product finding 2. |
| 7 | 3 | 6,000 | 125 of 500 | not kept | No violation; stopped by us to free the machine, 58 unchecked faults later |
| 8 | 4 | 25,000 | 10 | 62,819 | Passed |

Each seed below ran 60 faults on its own 8-core VM, with the whole cluster and its clients on that VM.

| Run | Seeds | Rate | Faults | Committed | Result |
|---|---|---|---|---|---|
| 9 | 169-180 | 6,000 | | | 5 passed, 6 failed by test defect 4, and 1 had not finished. The 3 failed histories that were checked had no violation. |
| 10 | 169-180 | 6,000 | 720 | 3,265,843 | All 12 passed. About 1,700 transactions a second committed on each VM. |

| Checks without a violation | P1 | P2 | P3 | P4 | P5 | P6 | P7 | P8 | P9 | Notifications |
|---|---|---|---|---|---|---|---|---|---|---|
| Run 10 | 8,526,086 | 337,280 | 7,878,903 | 13,455,852 | 4,574,408 | 4,552,004 | 1,511,498 | 3,177,496 | 1,497,008 | 292,361 |
| Power losses | 1,144,053 | 4,418 | 1,270,133 | 1,841,821 | 375,170 | 375,152 | 84,727 | 299,004 | 250,828 | 29,064 |

### Power losses

Five nodes (commit 2e3ceee) ran on separate VMs with TLS. Clients on a sixth offered 3,000 transactions a second for 200 s,
with seed 7. Each power loss was emulated by the host: it killed the node without closing its connections, and dropped its
unsynced writes. All 486,118 saved transactions and 82,000 saved bulk rows survived, and all 2,209 ambiguous attempts resolved.

| Nodes that lost power | Markers |
|---|---|
| The leader | Removed |
| Two | One removed |
| All five at once | Kept |
| All five at once | Removed |
| All five in quick succession | Removed |

The nodes closed 7,321 client connections on a truncated message. The likely cause is that the clients ran an older build,
whose `MirrorProgress` message lacks a field. The mirrors therefore also reconnected throughout this run.

## The final audit of 0.1.0

Commit 118706f ran with new seeds, one on each of twelve 8-core VMs: seeds 369-378 with 60 faults at 6,000 offered
transactions a second, and 379-380 with 30 faults at 15,000. That gave 660 faults and 3,995,952 commits, about 2,000 a
second on each VM. No run was near the store's capacity on separate machines.

The power losses were repeated with clients and nodes of that commit, with seed 8 for 140 s: the leader without its marker, two
nodes, all five with markers, and all five without. All 373,960 saved transactions survived. No message was truncated this time.

| Promise | Checks under 660 faults | Checks under power losses | Violations |
|---|---|---|---|
| P1 | 9,097,866 | 819,642 | 0 |
| P2 | 323,363 | 3,758 | 0 |
| P3 | 9,226,993 | 977,639 | 0 |
| P4 | 14,077,025 | 1,155,465 | 0 |
| P5 | 4,995,690 | 283,634 | 0 |
| P6 | 4,962,954 | 283,603 | 0 |
| P7 | 1,670,370 | 63,438 | 0 |
| P8 | 3,447,915 | 226,711 | 0 |
| P9 | 1,604,925 | 29,050 | 0 |
| Notifications | 361,735 | 22,311 | 0 |

**Index builds were very slow on a saturated machine, and the test hid it.** All twelve runs printed `PASSED`, but
seed 378 waited 89.5 s between its last fault and the end of the injection. Four other seeds waited 21 to 57 s. The only
work left at that point is the last index rebuild, of about 50,000 rows in that run. 89.5 s matches the progress timeout, so
that rebuild probably timed out. `FaultInjector.injectFaults` discards a failure that comes after the last fault, which is
a defect of the test. Transactions kept committing at about 3,500 a second, and 62 bulk jobs of that run ended with an
unknown outcome. The suspected cause is that `OperationScheduler` admits one large operation at a time and then waits, so
that backfill and bulk steps slow down with the commit latency. The test now awaits the last rebuild; a second model
checked that change. Seeds 369-382 (780 faults) then ran after each of two product changes:

| Commit | Change | Runs that timed out | Time outside the faults in the others | P1-P9 violations |
|---|---|---|---|---|
| c6ac939 | Large operations get at least 1 MiB/s | 2 of 14: seeds 369 and 382 | 5-42 s | 0 |
| 5b9bf1e | Up to eight backfill steps await their commit | 0 of 14 | 1-57 s | 0 |

The last run committed 4,742,709 transactions, and 7,000 new simulation seeds passed on the same commit. The waits barely
moved, so the second change is not proven to have removed the cause; the step rate on a saturated leader was never measured.
The power losses were not repeated after these two changes, which affect only scheduling.
The cause was found later: see [Index builds that crawled](bulk-pacing.md#index-builds-that-crawled).

## Operator's actions, unique indexes and access control

These are options, so that the existing seeds keep their faults and operations.

A member that is added later has one endpoint in the log, which all peers dial, so they would have shared a proxy and a
partition could not have told them apart. Restarting every node with its own override after each replacement would have
tested another procedure than the documented one. Each node now has a hosts file that resolves `localhost` to an address of
its own, where its proxies listen. That also exposed product finding 3.

| Seed | Cores | Rate | Faults | Saved | Result |
|---|---|---|---|---|---|
| 1 | 2 | 100 | 2 of 6 | not kept | Failed: test defect 5, then product finding 3 |
| 1 | 2 | 100 | 6 | 11,047 | Passed |
| 2 | 4 | 300 | 40, with 4 replacements, 9 restores and 1 former host | 47,227 | Passed: 1,193 unique, 54 backup and 630 access checks |

A JUnit version passed, but took 177 s on two cores, so it was removed in b445cd9. `bin/test` covers only the new checks, in `HistoryTest`.

## The final audit of 0.2.0

A model that wrote neither the product nor the test audited commit 926eec4 with new seeds. Each seed ran once, and all passed.

### Under load

```sh
R="--mirrors 8 --etcd-writers 2 --key-space-scale 20 --optimize-clients"
bin/fault-test --seed 1001 --faults 48 --rate 7000 $R --fault-delay-seconds 10 --tls --operations --unique-percent 2  # and 1003
bin/fault-test --seed 1002 --faults 16 --rate 24000 $R --fault-delay-seconds 20 --no-clock-steps                      # and 1004
```

Nodes, proxies and clients shared one 32-core machine. Seed 1001 also shared it with a run of the test suite.

| Seed | Faults | Saved transactions | Mean saved per second | The same, in the second before a fault | Ambiguous attempts | `OVERLOADED` |
|---|---|---|---|---|---|---|
| 1001 | 48 | 1,613,261 | 6,056 | 6,866 | 4,019 | 423 |
| 1003 | 48 | 1,673,155 | 6,240 | 7,022 | 6,267 | 315 |
| 1002 | 16 | 1,965,223 | 13,091 | 15,439 | 5,335 | 160,810 |
| 1004 | 16 | 2,648,696 | 17,589 | 19,266 | 607 | 63,024 |

[Promises](#promises) maps the manual's statements to these checks.

| Promise | Checks in 1001 and 1003 | Checks in 1002 and 1004 | Violations |
|---|---|---|---|
| P1 Durable | 7,481,520 | 10,690,144 | 0 |
| P2 Resolvable | 20,852 | 12,044 | 0 |
| P3 Serializable | 8,081,759 | 10,848,966 | 0 |
| P4 One revision | 9,191,825 | 9,253,583 | 0 |
| P5 Monotonic | 2,886,426 | 2,331,212 | 0 |
| P6 Own commits | 2,886,716 | 2,335,360 | 0 |
| P7 Fresh reads | 870,785 | 869,714 | 0 |
| P8 Bounded staleness | 2,088,212 | 1,506,325 | 0 |
| P9 No queueing | 172,592 | 592,347 | 0 |
| Notifications | 633,981 | 886,547 | 0 |
| Unique indexes | 16,148 | Not run | 0 |
| Backups | 24 | Not run | 0 |
| Access control | 450 | Not run | 0 |

These four runs had 6 replacements of a member and 4 restores. They drew 29 of the 33 fault types, but not `REBOOT_ALL_NODES`,
`PAUSE_MAJORITY`, `ISOLATE_LEADER_WITH_MIRROR` or `FORMER_HOST_JOINS_MINORITY`.

### Direct tests

For these statements the audit found no test, or none on real processes. Scripts tested them on the same commit: five TLS nodes
with 100,000 rows through the command line, and three embedded nodes for the last two rows. The load was one mirror that
incremented two counters in each commit. The scripts are not in the repository, so they guard against no regression.

| Source | Promise | Result |
|---|---|---|
| CHANGELOG.md | The upgrade from 0.1.0 | A running 0.1.0 mirror resumed, and its counter equaled its saved commits. A new mirror was `NOT_READY` before, and served afterward. |
| operations.md, CHANGELOG.md | A restore on five nodes, also by 0.1.0 | All 100,012 rows and their revisions were equal in both versions, and `verify` passed. A running mirror followed the first restore. |
| guarantees.md | A corrupt disk costs no data | Four nodes in turn were killed and damaged: a flipped bit in each log segment, in the checkpoint or in every file, or truncated segments. Each rejoined and passed `verify`. All 3,351 increments were kept. |
| security.md | Replacing the authority | No commit was refused or lost in 15 node restarts. The old certificate worked until the last step, and then failed. |
| import-export.md | An export has one revision while commits continue | The counters, at the first and the last key, were equal in five exports. |
| concepts.md | 16 fields, depth 64, 256 count guards, 256 indexes, a commit limit of 8 MiB | Accepted at the limit (for commits, just below it). Beyond it, refused with the documented code and no new revision. |
| concepts.md | 100,000 reads in a transaction | Accepted; one more gave `LIMIT_EXCEEDED`. |
| guarantees.md | 65,536 sessions, and then `OUTCOME_EXPIRED`, never a guess | At that count, the oldest id resolved after a compaction and a restart of all nodes. With one more session it expired, and its client could still commit. |

### After a change of JVM options

The nodes' JVM options then changed: `GCTimeRatio=1` was added, and the launcher, which the fault test does not use, lost
`AlwaysPreTouch`. Both commands ran again on commit 547f780 with new seeds, and passed. The direct tests were not repeated.

| Seed | Faults | Saved transactions | Mean saved per second | The same, in the second before a fault | Ambiguous attempts | `OVERLOADED` |
|---|---|---|---|---|---|---|
| 1005 | 48 | 1,787,917 | 5,861 | 6,498 | 7,677 | 2,140 |
| 1006 | 16 | 1,810,470 | 12,727 | 14,592 | 825 | 348,298 |

Both rates are below those of the earlier seeds. The faults differ, so these runs cannot show whether the options are the cause.

| Promise | Checks in 1005 | Checks in 1006 | Violations |
|---|---|---|---|
| P1 Durable | 4,033,246 | 4,522,616 | 0 |
| P2 Resolvable | 15,474 | 1,690 | 0 |
| P3 Serializable | 4,337,746 | 4,232,348 | 0 |
| P4 One revision | 4,959,111 | 4,122,590 | 0 |
| P5 Monotonic | 1,590,982 | 1,073,883 | 0 |
| P6 Own commits | 1,590,921 | 1,076,039 | 0 |
| P7 Fresh reads | 472,152 | 412,585 | 0 |
| P8 Bounded staleness | 1,158,432 | 683,496 | 0 |
| P9 No queueing | 102,673 | 462,089 | 0 |
| Notifications | 336,448 | 346,842 | 0 |
| Unique indexes | 9,000 | Not run | 0 |
| Backups | 12 | Not run | 0 |
| Access control | 180 | Not run | 0 |

### After a fix to rejoining

The simulation then found a fault that these runs had missed: a wiped node never rejoined if all its configured peers had been
replaced. The fault test cannot reach that state, because it starts each node with the current members. A direct test
on TLS processes did: on 926eec4 the node was not ready after 30 s, and on the fix, f4d17a4, it rejoined and passed `verify`.

Both commands ran on f4d17a4 with new seeds and half as many faults, while other tests shared the machine, and passed.
So did the direct tests, except the last two rows, which were not repeated.

| Seed | Faults | Saved transactions | Mean saved per second | The same, in the second before a fault | Ambiguous attempts | `OVERLOADED` |
|---|---|---|---|---|---|---|
| 1007 | 24 | 1,034,958 | 5,818 | 6,899 | 2,713 | 507 |
| 1008 | 8 | 1,512,760 | 11,689 | 13,418 | 1,116 | 51,010 |

| Promise | Checks in 1007 | Checks in 1008 | Checks in all eight seeds | Violations |
|---|---|---|---|---|
| P1 Durable | 2,392,065 | 3,715,555 | 32,835,146 | 0 |
| P2 Resolvable | 5,466 | 2,252 | 57,778 | 0 |
| P3 Serializable | 2,545,832 | 3,558,976 | 33,605,627 | 0 |
| P4 One revision | 2,943,564 | 3,224,641 | 33,695,314 | 0 |
| P5 Monotonic | 924,990 | 907,427 | 9,714,920 | 0 |
| P6 Own commits | 925,330 | 909,778 | 9,724,144 | 0 |
| P7 Fresh reads | 277,871 | 364,777 | 3,267,884 | 0 |
| P8 Bounded staleness | 670,837 | 561,241 | 6,668,543 | 0 |
| P9 No queueing | 46,688 | 144,991 | 1,521,380 | 0 |
| Notifications | 190,458 | 278,002 | 2,672,278 | 0 |
| Unique indexes | 5,286 | Not run | 30,434 | 0 |
| Backups | 6 | Not run | 42 | 0 |
| Access control | 180 | Not run | 810 | 0 |

None of the eight seeds drew `PAUSE_MAJORITY` or `FORMER_HOST_JOINS_MINORITY`.

### Dense faults, simulation and power losses

These ran with one seed on each 8-vCPU VM, which saves only 1,000 to 5,000 transactions a second. A third of the seeds had each of these options:

```sh
--faults 60 --rate 6000
--faults 60 --rate 2000 --tls --operations --unique-percent 10
--faults 24 --rate 6000 --key-space-scale 20 --optimize-clients --no-clock-steps --fault-delay-seconds 15
```

| Commit | Seeds | Faults | Saved transactions | Result |
|---|---|---|---|---|
| 926eec4 | 1221-1235 | 720 | 6,633,269 | All passed |
| 547f780 | 1318-1335 | 864 | 8,093,534 | All passed |
| f4d17a4 | 1524-1535 | 576 | 5,528,506 | All passed |

Each set included `REBOOT_ALL_NODES`, `PAUSE_MAJORITY`, `ISOLATE_LEADER_WITH_MIRROR` and `FORMER_HOST_JOINS_MINORITY`. In millions, the last
had these checks of P1 to P9: 13.5, 0.16, 13.6, 19.0, 5.9, 5.9, 1.8, 4.2 and 1.1.

At 547f780, 3 of 36,000 simulation seeds made no progress: 1401216, 1402144 and 1421420. In each, a node had lost its data, and both of its configured
peers were replaced before it caught up. It then had nobody to ask for the cluster id, or for a snapshot. f4d17a4 takes both from a node that dials it.
With that commit the three runs log the same events until the fix acts, and pass, as do all 42,000 seeds of a range that includes the 36,000.

Five TLS nodes on separate VMs at 547f780 lost their unsynced writes three times: two nodes without their markers, all five without them, and all five with them.
The history, through the Java and etcd interfaces, had 836,022 saved transactions at a median of 6,407 a second, and no violation.

### Known faults

None is known to lose data or give a wrong result, and none was fixed.

- Closing a client while it connects can make Netty log the error "Failed to submit a listener notification task", from
  `NettyNetwork.connectChannel`. It happened 5 times with 65,536 clients.
- A certificate of a withdrawn authority gets the retryable `NO_QUORUM` instead of `UNAUTHENTICATED`. The message does name
  the certificate as a possible cause.
- In seed 1001, 342 etcd calls with a valid certificate got `UNAUTHENTICATED`. Each call checks the validity period, and
  certificates are backdated by one day, so a clock step of two days back would explain it. That is inferred: a run that
  passes deletes its histories.
- Since f4d17a4, an empty node whose configured peers are all unreachable joins the cluster of any trusted node that dials it,
  such as one left running from before a restore. It must then be emptied again. This is read from the code, not tested.

### Not covered

The test suite, but no recorded history, covers the second table under [Promises](#promises), and these:

| Promise | Covered by |
|---|---|
| Outcomes are kept for 24 hours | `CommitOutcomeTest`, on simulated time |
| A typed `put` keeps unknown members | `JsonCodecTest`, `TransactionTest` |
| A value that an index cannot interpret, or a key or value past its limit, is rejected whole | `InvalidCommitTest`, `IndexKeyExtractorTest` |
| Retry order on hot entries, the overload rule and bulk pacing | `RetryGrantTest`, `OverloadTest`, `BulkPacerTest` |
| Snapshot leases, bandwidth budgets and faulty peers | `RetentionTest`, `SnapshotTransferTest`, `ReloadStormTest` |
| A diverging node stops, and a diverging mirror reloads | `DigestMonitorTest`, `MirrorTest` |
| Metrics and health checks | `MonitoringServerTest` |

The audit has no evidence for:

- Faults near capacity together with TLS, membership changes or clock steps.
- Recorded histories with 20 million rows, 60 mirrors or more than a few minutes on one cluster.
- Power losses of physical disks, and disks that are really full.
- The systemd deployment, and the etcd API's limit of 10,000 watchers.

## The audit of 0.3.0

The auditor wrote none of 0.3.0 except the three fixes below. The promises are those listed above, and these new ones:

| Source | Promise | Checked by |
|---|---|---|
| guarantees.md | P10 Revocation barrier | The check of that name |
| guarantees.md | P3 for an index read of over 32 rows, which is validated as a range | `LargeReadTrial` |
| history.md | A continuous backup outlasts kills and outages, and has every commit | Its export equals the cluster's |

No run and no reading found a wrong answer or a lost write. Three defects cost time or logged a false warning.

### Runs

Every machine was an 8-vCPU VM. All runs had TLS and `--unique-percent 2 --etcd-writers 2`.

| Name | Options of `bin/fault-test` | Machines |
|---|---|---|
| Dense | `--rate 6000 --tls --operations` | One for the nodes and all clients |
| Saturated | `--faults 24 --rate 12000 --fault-delay-seconds 10 --key-space-scale 20 --optimize-clients --tls --operations` | The same, at a load average of 50 to 65 |
| External | `--endpoints ... --etcd-endpoints ... --key-space-scale 20 --optimize-clients` | One for each of five nodes, and one for each seed's clients |

| Commit | Seed | Run | Faults | Saved transactions | Median saved per second | Result |
|---|---|---|---|---|---|---|
| ca700b5b | 3001 | External, 6,000/s for 200 s | 4 power losses | 1,277,539 | 6,464 | Passed |
| ca700b5b | 3003 | Dense | 60 | 320,814 | 1,063 | Passed |
| ca700b5b | 3004 | Saturated | 18 of 24 | 327,114 | 1,236 | No violation, but no progress: finding 1 |
| d7e68827 | 3004, twice | Saturated | 24 each | 324,256; 338,278 | 503; 581 | Passed |
| d7e68827 | 3110, 3111 and 3113 together | External, 12,000/s each for 75 s | 2 power losses that came too late, after the load | 1,425,376 | 4,484; 4,454; 3,325 | Passed |
| 505ba9b3 | 3201 | External, 12,000/s for 130 s | 3 power losses | 594,175 | 3,011 | Passed |
| 505ba9b3 | 3202 | The same cluster at the same time | The same | 880,404 | 5,514 | Passed |
| 505ba9b3 | 3204 | Dense | 60 | 258,286 | 493 | Passed |
| 505ba9b3 | 3205 | Saturated | 24 | 667,673 | 1,726 | Passed |
| 505ba9b3 | 3206 | Dense | 60 | 296,510 | 642 | Passed |
| 505ba9b3 | 3207 | Dense | 60 | 254,834 | 505 | Passed |
| 505ba9b3 | 3208 | Dense | 60 | 349,166 | 789 | Passed |

The runs of d7e68827 used its code before a rebase. 505ba9b3 is the final product code, and its runs had these checks:

| Promise | Checks | Violations |
|---|---|---|
| P1 Durable | 9,878,071 | 0 |
| P2 Resolvable | 71,416 | 0 |
| P3 Serializable | 7,151,454 | 0 |
| P4 One revision | 13,853,106 | 0 |
| P5 Monotonic | 6,501,738 | 0 |
| P6 Own commits | 6,494,913 | 0 |
| P7 Fresh reads | 2,748,396 | 0 |
| P8 Bounded staleness | 3,905,066 | 0 |
| P9 No queueing | 2,823,625 | 0 |
| P10 Revocation barrier | 6,504,787 | 0 |
| Notifications | 350,366 | 0 |
| Unique indexes | 16,829 | 0 |
| Backups | 84 | 0 |
| Access control | 1,080 | 0 |

| Commit | First seeds of `bin/simulate` | Seeds | Failed |
|---|---|---|---|
| ca700b5b | 3000000 | 9,000 | 3003230: finding 3 |
| d7e68827 | 3590000, 3620000 | 3,000 each | 0 |
| 505ba9b3 | 3800000, 3810000, 3820000 | 5,000 each | 0 |

In seeds 3201 and 3202 the leader, then the next leader and a follower, then all five nodes lost power and their markers.
532,003 writes were refused as `OVERLOADED`; whether by the leader or by the clients' own limit was not recorded. `LargeReadTrial`
ran beside them with seed 3203 and passed, with 101,583 saved commits and 88,488 reads.

In seed 3001 these lost their unsynced writes and their markers: the leader; the next leader and a follower; all five, two of
which had been suspended 4 s earlier; and all five, suspended within 10 ms of each other. The auditor stopped the nodes while
the checker ran, so the command failed in its cleanup and printed no verdict. The figures come from `History.checkPromises` on
the kept files. Beside that seed ran:

- `LargeReadTrial` with seed 3002, because the fault test reads at most 22 rows in a transaction. All 124,962 saved commits
  and 109,283 reads agreed with its model. With the update ranges removed from `ReadSet`, it reported 385 of 13,469 reads.
- `backup --continuous`, killed 12 times. It had no gap, and its export of 1,675,937 rows equaled the cluster's.
- Imports and deletions of up to 150,000 rows, to cause memory compaction. Its passes were not counted. `verify` passed.

### Findings

1. **Index builds starved on saturated processors.** Seed 3004 waited 90 s for a backfill. A step computes for about 1 ms, but
   its hand-offs to and from the worker took 20 to 300 ms on average. `ExpensiveLane` also charged that wait as the step's cost, and paused
   the build for its square. The same seed ran on eight machines with a log line for each step, and then on two with the fix:

   | Variant | Runs that failed the progress check | Seconds paused for each second in a step |
   |---|---|---|
   | ca700b5b | 3 of 4 | Mostly 0.5 to 1.1 |
   | No pause, and only the modeled cost charged to the pacer | 0 of 4, but builds still took up to 73 s under one leader | 0 |
   | No pause, and a step up to four times as large after one of 20 ms or more (chosen) | 0 of 2 | Not logged |

   Larger steps were not run alone, and their effect on transaction latency was not measured.
2. **A dial could hang until its timeout.** A client log of seed 3001 showed an exception that escaped from `AddressDialer`,
   because the channel had closed before its options were set. The inferred cause is a reset during the first TLS write. The
   connection now closes at once. The fault test ignores warnings, so it would not have failed.
3. **A false warning of a disk failure.** In simulation seed 3003230 a mirror closed during a load, and a worker then wrote a
   chunk to the closed spool. The spool now drops it.

### Reading

The auditor read these for wrong answers, and found none: the tree editor and compaction; change layers, evaluations, update
spaces and read scans; `PlainJsonScanner` and the record decoder; the lanes and leases; the cache log and hedged fetches; leader
placement; quotas; revocation; the barrier; etcd watches; continuous backup and revert.

No recorded history covers revert, quotas, identity revocation, certificate rotation, the record decoder or a rolling upgrade.
The audit also has no run with 20 million rows, 60 mirrors or physical disks.

| Test | Change | Verdict |
|---|---|---|
| `ManualRuntime` | The wall clock returns random times instead of throwing | Justified, and slightly looser: a new reading of that clock fails a test only through its effect. The write path's only reading is the commit time in `Batcher`. |
| `bench fleet --other-writers` | Accepts revisions that no client acknowledged | Looser, and off by default: a refused commit that took effect shows only if a later read sees it. Only the revert trial uses it. benchmarks.md now states the limit. |
| `ChangeFeedTest` | Waits 18 ms instead of 10, and 3 ms in two more tests | The same frames and failures are required. The waits are 1.5 times the longest and shortest coalescing interval, in simulated time. |
| `RegionPrefaulterTest` | Allocates until a region of 8 MiB is added, instead of 40 blocks | As strict: the assertion is unchanged. |
| `MultiGetTest` | New; its history has only a change of formatting | It asserts exact values and attempt counts. |

## The audit of 0.4.0

The auditor, a model, wrote none of the product. No run and no reading found a wrong answer or a lost write. Two simulation seeds
failed their progress checks, in states where the manual says that the product waits or refuses.

| Promise | Fault test | Simulation |
|---|---|---|
| P1 to P8, P10 | The checks of the same names | The same |
| P9: refusals | Receipts, and intervals without a majority | `P9NoQueueing` |
| P9: no write is accepted after its timeout | Had no check; this audit added one | `P9NoLateWrites` |
| P11 | The check of that name | `P11CurrentTransactions` |

To show that the new checks can fail, one build ignored the deadline at the leader and did not confirm views. Of 150 simulation seeds,
8 failed P9 and 61 failed P11. The fault test reported P11 in both of two runs. It missed P9 with 14 faults of three types (seed 4900), and found 72 late
commits with 36 of `ISOLATE_CLIENT` (seed 4901): a request must be held for over 3 s, and neither reset nor resolved.

### Runs

Nodes, clients, simulations and builds shared one machine, at load averages of up to 118, so the rates are no performance figures.
3f5ef69c is the final product code. Each run of `bin/fault-test` had `--optimize-clients` and, unless stated, `--key-space-scale 20`.

```sh
T="--tls --operations --unique-percent 2"
D=DEGRADE_NODE_LINK,STALL_NODE_REPEATEDLY,DEGRADE_CLIENT_LINK,STALL_CLIENT_REPEATEDLY,ISOLATE_CLIENT,PAUSE_NODE,BLOCK_NODE_INPUT
```

| Commit | Seed | Options | Faults | Saved transactions | Median saved in the second before a fault | Ambiguous attempts | `OVERLOADED` |
|---|---|---|---|---|---|---|---|
| dfcbcab1 | 4001 | `--rate 6000 --fault-delay-seconds 5 $T` | 60 | 1,100,754 | 3,815 | 5,894 | 1,712 |
| dfcbcab1 | 4002 | `--rate 24000 --mirrors 10 --etcd-writers 2 --fault-delay-seconds 10 --no-clock-steps` | 24 | 1,212,485 | 4,607 | 8,802 | 457,263 |
| dfcbcab1 | 4003 | `--rate 6000 --mirrors 10 --key-space-scale 5 --fault-delay-seconds 4 --no-clock-steps --operations --types $D,TRANSFER_LEADERSHIP` | 48 | 618,795 | 6,210 | 643 | 10,433 |
| 3f5ef69c | 4011 | `--rate 6000 --etcd-writers 2 --fault-delay-seconds 5 $T` | 48 | 962,261 | 6,201 | 3,357 | 620 |
| 3f5ef69c | 4012 | `--rate 20000 --mirrors 10 --etcd-writers 2 --fault-delay-seconds 10 $T` | 20 | 1,344,112 | 5,343 | 8,080 | 480,119 |
| 3f5ef69c | 4013 | `--rate 24000 --mirrors 10 --fault-delay-seconds 8 --no-clock-steps --types $D,KILL_NODE,LOSE_REPLIES` | 24 | 870,526 | 5,142 | 4,894 | 192,829 |

All six passed; seed 4001 preceded the new check. A first run of seed 4013 failed after 10 faults and 579,203 commits, without a violation: the
shell that had started it exited while a node was stopped, and that node died of `SIGHUP`. A stopped `sleep` did the same. The run in the table had its own session.

| Promise | Checks at dfcbcab1 | Checks at 3f5ef69c | Violations |
|---|---|---|---|
| P1 Durable | 7,523,745 | 8,024,464 | 0 |
| P2 Resolvable | 30,879 | 32,802 | 0 |
| P3 Serializable | 6,966,920 | 7,510,500 | 0 |
| P4 One revision | 9,408,768 | 9,541,496 | 0 |
| P5 Monotonic | 3,533,219 | 3,580,067 | 0 |
| P6 Own commits | 3,533,864 | 3,582,135 | 0 |
| P7 Fresh reads | 1,002,869 | 1,097,488 | 0 |
| P8 Bounded staleness | 2,429,794 | 2,395,086 | 0 |
| P9 No queueing | 1,942,502 | 3,087,790 | 0 |
| P10 Revocation barrier | 3,537,237 | 3,585,098 | 0 |
| P11 Current transactions | 188,065 | 174,878 | 0 |
| Notifications | 481,982 | 551,188 | 0 |
| Unique indexes | 5,568 | 11,545 | 0 |
| Backups | 18 | 36 | 0 |
| Access control | 270 | 270 | 0 |

| Commit | Simulation | First seeds | Seeds | Failed |
|---|---|---|---|---|
| dfcbcab1 | `bin/simulate` on 8 cores | 4100000, 4110000 | 2,000 each | 0 |
| dfcbcab1 | The four of `RaftSimulationTest` | 4000000 | 10,000 | 0 |
| 3f5ef69c | `bin/simulate` on 6 cores | 4300000, 4310000 | 1,600 each | 4301448: finding 2 |
| 3f5ef69c | `bin/simulate` on 24 cores | 4301200 | 400 | 0 |
| 3f5ef69c | The four of `RaftSimulationTest` | 4300000 | 8,000 | 4306843: finding 1 |

### Findings

1. **The Raft simulation can destroy a majority of the disks.** In seed 4306843 of `keepsInvariantsUnderRandomFaults`, a suspended former host of node 3
   completed an old cold start. Nothing had committed yet, so `SimulatedNode` counted it as recovered, although node 1's log had superseded it. The run
   then damaged node 2, and the cluster waited for a vouch. The code of 0.3.0 fails the same seed. Such a host now counts as lost, and all 8,000 seeds of that simulation pass.
2. **The simulation can replace most of a starting client's endpoints.** In seed 4301448 an application started with nodes 2 to 6, and nodes 4, 5 and 6 were
   replaced before it had selected a cluster. It then reported `NO_QUORUM` and asked for other endpoints, as `ClusterSelector` has done since 0.3.0.
   The simulation requires a commit without giving it the current members. Not corrected.
3. **A seed's events depend on the number of cores.** Seed 4301448 fails on 6 cores, and passes with equal event counts on 8 and 12. The inferred cause is
   `EngineLoader.WORKER_COUNT`, which is that number, up to 8. Not corrected.

### Reading

The auditor read the client's commit path for leaked window slots, lost wake-ups and wrong outcomes, and the leader's deadline check, and found none. It also
read the changes to vouch terms, leases and recorded deletes, and `WriteGate`, but not those to the pacer, hedging or backups.
An exception from a `beforeCommit` action is reported without the confirmation of P11; that is read from the code, not tested.

No recorded history covers the delay bound of etcd writes, `vouch`, revert, prefix deletion, continuous backup, typed decoding or a rolling upgrade. No real power loss was repeated.
A simulated application has at most 24 random operations, so only the fault test fills the send window.

| Test | Change | Verdict |
|---|---|---|
| `CompressedStreamTest` | Waits 50 ms of simulated time instead of 10 | As strict: the same batches are required, and the initial bandwidth budget fell by the same factor, from 100 to 20 MB/s. |
| `DelayMatrixTest` | Expects the lowest faster voter instead of all, and a lagging node as slow | As strict: each case still equals a whole `Ranking`. |
| `DelayMatrixTest` | One input lost the leader's local lag of 8 ms | Narrower: with the old input the leader now ranks as slow, which the test did not show. Both inputs are now asserted. |

## Findings in the product

1. **Saved ids expired (P2).** Of 12,196 attempts without a definite outcome, 1,332 resolved to `OUTCOME_EXPIRED`
   after their process had ended and the history was compacted, and about 120 of those had committed. The library acknowledged an
   outcome when the reply arrived, while the application could still wait for seconds. The checker only counted these at
   first. The client now delays the acknowledgement of an id given to `beforeCommit` until 10 s after the call has ended,
   and the checker requires every such id to resolve.
2. **Repeated elections on a starved machine.** After all nodes had restarted, at a load average of about 170, the cluster went
   through six terms in 6 s and later six in 10 s, with no fault active. No answer was wrong. The inferred cause: a
   cold leader stalls for longer than the election timeout, and the back-off was reset as soon as any leader was heard.
   Timeouts now double, up to four times their base, while each leader lasts less than 4.5 s.
3. **A client never reached an added node that led.** In the first run with a replacement, a client got `NO_QUORUM` for 80 s
   from a healthy cluster. Node 6 called itself `127.0.0.1`, and its peers called it `localhost`. The client dialed the peers'
   spelling, adopted the leader's own, closed that connection, and so fell back to the peers'. An IP address beside a DNS name
   would do the same. The client now keeps a connection to a member whatever its spelling (038b9be), and the same seed passed.
4. **Key-range reads limited the leader to about 13,000 transactions a second.** See [audit-rate.md](audit-rate.md).
5. **A `StoreClient` stopped committing for good.** Seed 1109 (60 faults at 6,000 a second, commit 0699756) failed the progress
   check; 16 other seeds passed. A thread that joins a `CompletableFuture` helps to run its other callbacks, so an application
   thread changed a set that `ReadRouter` confines to the event loop, and every later tick threw. The bug was in 0.1.0.
   `ClientContext.callOnLoop` now returns a separate future. The client had logged 2,672 errors by then, so any logged error
   now fails a run.

## Defects of the test

| | Symptom | Cause | Correction |
|---|---|---|---|
| 1 | `CLOSED` counted as an undocumented exception | Reads raced with `close()`, where that error is documented. | Accepted only once the worker has begun to close. A second model checked the change. |
| 2 | `ReportedBugTest` expected a second reload and saw none | Nodes keep the history after a snapshot for 10 s after it was loaded, so the mirror could resume. | The mirror first applies one more commit. The assertion is unchanged. |
| 3 | A client made no progress for 90 s | Two faults of all nodes, with their restarts, took 108 s in a row. | The timeout is still 90 s, but is suspended during such a fault, which has its own timeout. The seed was run again. A second model accepted the change, and noted that it is looser: the suspension also covers an isolated leader and lasts until all nodes are ready, so a longer stall that ends by itself can pass. |
| 4 | A node exited with "Address already in use" | The VMs' ephemeral ports start at 16384, inside the range from which test clusters took their ports. | Test clusters take other ports. The same seeds were run again. |
| 5 | A forbidden index query ended the run with `INDEX_NOT_FOUND` | The new check expected `PERMISSION_DENIED`, but a node does not list indexes that the caller cannot read. | That query must fail with exactly this code, which security.md now states. The same seed was run again. |

## Second reading of other changed tests

| Test | Change | Verdict |
|---|---|---|
| `SnapshotFuzzTest` | Expects the revision of the mutated manifest | As strict as is possible: that manifest is valid, and the content, seeds and mutations are unchanged. |
| `ChangeFeedTest` | Lets 10 ms of simulated time pass | The same frames are required. It no longer requires delivery without delay, which stream coalescing gave up on purpose. |
| `RetentionTest` | Passes a new constructor argument | No assertion changed in any commit. The present ones match the documented retention rules. |
| `SimulationTest` | The first four corrections in [simulation.md](simulation.md) | Agreed, from their descriptions. |
| `ReportedBugTest` | The three corrections in [the first full test run](#failures-of-the-first-full-test-run) | Two are as strict. The memory bound is looser, and neither version could see a leaked old copy. The test now also requires that a reload expires an abandoned snapshot. It does not measure the process's memory. |
| `CommitModelTest` | Ranks a failed guard before a unique violation | Agreed, from its description: the model still predicts one exact reply. |
| `CommitModelTest` | Lets each grant expire before the next request | The assertions are unchanged, but the workload is narrower: no write is deferred by a grant. The simulation and the fault test check that path for missed conflicts, but not for false ones. |
| `RetryGrantTest` | Does not advance the clock during a retry | As strict: one grant at a time, and each retry must commit. |
| `ArchitectureTest` | None | The product was corrected instead. |

A later reading, by a model that wrote none of these changes:

| Test | Change | Verdict |
|---|---|---|
| The benchmark's `HistoryChecker` | Accepts every undone change from the etcd peer | Wider than its reason. The peer compares the revisions of rows and index keys, so it misses only an absent row that was inserted and deleted. Only that is accepted now. |
| `CommitModelTest` | Lets each grant expire | Needed by its model, but it left a gap: with a false conflict planted on deferred writes, it passed. The new `DeferredCommitModelTest` fails on that fault. |
| `ReportedBugTest` | A memory spread below 1 MiB instead of equality | Justified: equality depended on which loader threads ran. The bound is larger than the whole copy, so it is weak evidence; the expiry of the abandoned snapshot is the real check. |
| The progress timeout | Suspended during a fault of all nodes | Justified: no client can progress without a majority, and a stall that lasts still fails. An isolated leader leaves a majority, but also cuts off a mirror that another fault may be waiting for. Unchanged. |
| `ColdStartTest` | Another schedule for a vote from a restarted node | As strict: it fails without the incarnation check in `Candidate.isValid`. |
| `TestLeader` | Advances its clock by 1 ms when nothing is proposed | As strict: no assertion, seed or request changed. |
| `DisasterRecoveryTest` | A former host must not help to elect a leader, instead of stopping | As strict: it checks the outcome, and now has a commit that would be lost. |
| `DurableCommits`, `VerifiedQuorums` | Also check followers | Stricter. |
| `SimulatedNode` in `raft` | A resumed former host counts as lost until it has the term and commits of the move | Narrower, but justified: those seeds destroyed a majority of the copies. The node reported itself verified meanwhile, so the assumption in consensus.md holds only for nodes that are ready again, not merely verified. Judged from the diff and the description. |

A third reading, for the final audit of 0.2.0:

| Test | Change | Verdict |
|---|---|---|
| `ProxiedCluster` | A hosts file for each node leads to its proxies | As strict: each ordered pair of nodes still has its own proxy. If name resolution ever ignored that file, nodes would bypass the proxies, and no check asserts otherwise directly. In seed 1001, `ss` showed that every outbound connection of the four running nodes went to that node's own proxy address. |
| `ForbiddenRequests` | Expects `INDEX_NOT_FOUND` for an unreadable index | As strict: the index exists throughout, and a result or another rejection fails the run. The client raises that code itself, so this shows only that the node hides the index. `AccessControlTest` sends the scan and the count with the index's id, and requires a denial. |

## Failures of the first full test run

| Test | Cause | Correction |
|---|---|---|
| `nodeQueuesBoundedBytesForStalledSubscriber` received all 64 MiB | It took compaction for deletion, but leases keep history on disk for 10 s and the node serves it from there. | It waits until the segments are deleted. The limit is unchanged and holds. |
| `lateCommitReplyDoesNotReviveDeletedRow` found the commit done early | A mirror now [ends its commit from the stream](wake-ups.md). | It shows that the reply is held, and later delivered, through a second request on the same connection. |
| `indexHandleStaysCurrentAndMemoryStaysFlatOverReloads` saw 512, 640, 512 and 384 KiB | Each loader thread that takes part reserves its own 128 KiB region, so equality depended on scheduling. | The spread must be below 1 MiB, eight such regions. This is looser than equality. |
| `replicatedLogicReadsNoSystemClock` | `EmbeddedCluster` read `System.nanoTime()`. | The class counts its polls; the test is unchanged. |
