# The audit of 0.6.0

A model that wrote none of the product listed the promises, extended the [fault test](../docs/fault-test.md), planted faults, and ran it.
It found no loss, wrong answer or leak. One run failed its progress check on saturated cores, and no run saved 6,000 transactions a second.

## Promises and checks

[audit.md](audit.md#promises) maps the promises of earlier releases; their checks are unchanged. The brief's five promises are P1 to P9.
"Driver" is [`audit-mirrors-and-feeds`](compression-and-feed-audit.md). This audit added the checks in bold.

| Page | Promise | Fault test | Simulation | Driver |
|---|---|---|---|---|
| guarantees | P1 to P11 | The checks of the same names | The same | P1, P3, P4, P6, P7, P10 |
| guarantees | P12: one history | None | `P12OneHistory` | |
| partial-mirrors | P13: a full mirror's answer, or `OUT_OF_SCOPE`; only its own changes | P13, P4, notifications | `P13Scope` | Reads and listeners |
| replicas | A replica serves the same history, and its failure costs no answer | All checks, under `FAIL_REPLICA` | Up to three replicas | |
| schemas | P14: every row satisfies the schema in force | P14 | `P14Schema` | |
| expiry | P15: never early, never a renewed row; due rows are deleted | P15, **also on polled rows**; progress | `P15Expiry` | |
| concepts | Increments and patches apply at the commit's revision | P1, P4 | The same | |
| concepts | So do `addToSet` and `removeFromSet`, with their index changes | **P1, P4, notifications** | | |
| concepts | `requireValue` holds before the commit's writes | **P3** | | |
| java-api | No bulk commit is saved while its guard is false; `getSavedRanges()` is exact | **P3, P1, P9** | | Both |
| change-feed | Each commit whole, once and in order, with its previous rows, also after a resumption | Notifications; **the feed reaches the last revision** | `CompleteFeeds` | Also from a backup |
| change-feed | A kept position continues after `recover` | Notifications; **such ranges are counted** | | |
| change-feed | A restored cluster refuses an old position | **Notifications** | | |
| leases | P16: no lease ends early | P16 | `P16Lease` | Also its keys |
| leases | No renewal without a majority | **P16** | **`LeaseRenewalTest`** | |
| architecture | A compressed value is read as it was written | P4: all mirrors compress, with samples of 4 KiB | | Changing vocabularies |
| operations | `recover` with a majority of the disks loses nothing, and renumbers exactly the tail | P1, P3, under `RECOVER_WITHOUT_NODE` | Scenarios | |
| operations | Backups, unique indexes, roles and prefixes | The checks of the same names | Backups | Unique indexes |

No recorded history covers `revert`, quotas, identity revocation, certificate rotation, typed decoding, a rolling upgrade, the bytes that a partial mirror receives, or a `recover` that loses commits.
Nothing in the fault test decides whether a `GUARD_FAILED` or a feed's `COMPACTED` was necessary.

## Planted faults

Apply `system-tests/src/test/planted-faults/audit-of-0.6.0.patch`, and list the names in `PLANTED_FAULTS`. Each run was
`bin/fault-test --mirrors 2 --partial-mirrors 1 --no-clock-steps --rate 500 --faults 4 --fault-delay-seconds 6 --types PAUSE_CLIENT`, with nodes that had no optimizing compiler.
Seed 600010 had ten faults of `ISOLATE_ALL_NODES,BACK_UP_AND_RESTORE` at delays of 3 s instead, and the last two a rate of 300. Faults with one seed shared a run, and are told apart by their messages. Every run is listed.

| Planted fault | Seed | Result |
|---|---|---|
| None | 600016 | Passed |
| `renewal-without-majority` | 600010 | P16, in one interval without a majority |
| `value-guard-on-absent-row` | 600010 | P3: 289 violations |
| `short-saved-range` | 600010 | P9: 1,372 |
| `foreign-position` | 600010 | Notifications: 4 |
| `unchecked-scope` | 600010 | P13: 662 |
| `unchecked-schema` | 600010 | P14: 2 of 9 checks |
| `early-expiry`, by 300 ms | 600010 | **Missed** |
| `bulk-without-guard` | 600011 | P3: 744 |
| `ignored-renewal` | 600011 | P16: 126 of 204 |
| `skipped-feed-commit`, one in 1,000 | 600011 | Notifications: 60 |
| `duplicate-element` | 600012 | P4: 302; also P1, P3 and notifications |
| `kept-element` | 600013 | P4: 3,523; also P1, P3 and notifications |
| `wrong-decoding` | 600014 | The first mirror made no progress for 90 s, so no history was checked. |
| `missing-previous-row`, one in 100 | 600015 | Notifications: 480 |
| `stalled-feed` | 600017 | No progress |
| `expiry-2-s-early` | 600017 | **Missed** |
| `early-expiry`, with polled rows | 600018 | **Missed**, on four saturated cores |
| `expiry-2-s-early`, with polled rows | 600019 | P15: 18 of 353 |

The rows of the P15 check lived for 200 ms, and a saturated machine needed about a second to report one absent, when it was due anyway. One thread now polls rows that live for 3 s.
The check still cannot see an error below the latency of a read; the simulation can.

| Planted fault | `bin/simulate` from seed 0 | Scenario |
|---|---|---|
| `early-expiry` | 15 of 20 seeds failed | |
| `expiry-of-renewed-row` | 22 of 100, on P15 | |
| `renewal-without-majority` | **0 of 100** | `LeaseRenewalTest` fails |
| `no-announced-source` | | `ReplacedPeersTest` fails |

`HistoryTest` has a made-up history for each new check, and now also for P14 and P15.

`ReplacedPeersTest` replaces the pinned seeds 1401216 and 1402144, which asserted only that the run passed. Its first draft wrote no rows, needed no snapshot, and passed with the planted fault.
It now asserts the download. The node first waits 10 s for its two removed peers.

## Runs

All runs shared one 32-core machine with builds and other tests, at load averages of about 100 to 240, so the rates are no performance figures.
[time-at-full-size.md](time-at-full-size.md) has a run with power losses on separate machines. 33c5521d has the release's product code, except for a later change of the nodes' `ClassLinker`.

```sh
T="--tls --operations --rate 800 --mirrors 2 --partial-mirrors 2 --unique-percent 2"
H="--rate 9000 --key-space-scale 20 --optimize-clients --no-clock-steps --unique-percent 2"  # JAVA_TOOL_OPTIONS=-Drevmirror.compressValues=true
F=KILL_NODE,PAUSE_NODE,ISOLATE_NODE,WIPE_DISK,ROLL_BACK_DISK,PAUSE_CLIENT,ISOLATE_CLIENT,LOSE_REPLIES
```

| Product code | Seed | Options | Cores | Faults | Saved transactions | Saved a second: mean, maximum | Violations | Result |
|---|---|---|---|---|---|---|---|---|
| 74da9e7d | 600020 | `$H --operations --fault-delay-seconds 10` | 17 | 24 | 418,610 | 1,125, 4,564 | 0 | Passed, with one `recover` |
| 33c5521d | 600030 | `$T` | 9 | 38 of 40 | 207,437 | 222, 896 | 0 | **Failed**: finding 3. It had one `recover` and three replicas. |
| f5611495 | 600030 | `$T` | 16 | 40 | 212,828 | Not noted | 0 | Passed. It repeats the failed seed with more cores, and that replacement took 37 s. |
| 33c5521d | 600031 | `$T` | 21 | 24 | 61,242 | 405, 1,114 | 0 | Passed |
| 33c5521d | 600032 | `$H --fault-delay-seconds 25 --types $F` | 16 | 20 | 565,972 | 1,684, 4,272 | 0 | Passed |

A first run, seed 600001 with TLS on seven cores, was stopped unchecked after five faults, because a node's restart took 79 s.

| Checks in the three runs at 33c5521d | |
|---|---|
| P1, P3, P4 | 2,300,396; 1,997,922; 7,546,866 |
| P2, P9 | 30,614; 859,574 |
| P5 to P8, P10, P11 | 14,147,464 together |
| P13, P14, P15, P16 | 2,648,700; 754; 7,444; 3,996 |
| Notifications, unique indexes, backups, access control | 147,505; 4,527; 24; 300 |

| Product code | Command | Result |
|---|---|---|
| 9eaee297 | `bin/simulate --first-seed 6000000 --seeds 1200` | None failed |
| 33c5521d | `bin/simulate --first-seed 6100000 --seeds 400` | None failed |
| 42c34296 | `audit-mirrors-and-feeds`, with `180 10 40` | 165,318 commits, 137,455 recorded reads, 0 violations |

## A running feed across `restore` and `recover`

```sh
journal/drivers/follow-feed-across-restore .build/revmirror /tmp/feed restore   # or recover
```

A `watch` process receives two commits, of which the new cluster keeps the first. All results are as documented, and no feed received a commit of the new cluster after a lost one.

| Feed | After `restore` | After `recover` |
|---|---|---|
| The running one | `CLUSTER_MISMATCH` | `HISTORY_MISMATCH` |
| From the kept position | `HISTORY_MISMATCH` | Continues, with the kept row as the previous one |
| From the kept revision | `COMPACTED` | Continues likewise |
| From the lost position | `HISTORY_MISMATCH` | `HISTORY_MISMATCH` |
| From the lost revision | `COMPACTED` | `HISTORY_MISMATCH` |

## Findings

1. **The manual misstated one update.** It said that every update but an increment removes a value's spaces. A `removeFromSet` that finds no element keeps them, so the first run of the new model
   (seed 600002) failed with 4,206 violations of P4. The manual and the model now say so; the product is unchanged.
2. **The simulation misses a lease renewal without a majority, and the fault test missed an early expiry.** See above.
3. **A replacement took longer than the progress timeout.** In seed 600030 a new learner started in 16 s, replayed the log from its first entry, and reached its own addition after 103 s instead of 90.
   Its log shows steady progress, and its cores had no idle time, so the inferred cause is starvation. Neither the product nor the timeout was changed.
