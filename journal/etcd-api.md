# The etcd API

Direct writers come in many languages, and etcd has a client for each. The question was how much of etcd's behavior to follow,
given a store that keeps a log but no multi-version database.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Messages | A `.proto` with only what we serve | jetcd's generated classes need no build step, but lack `watch_id`, `fragment` and the lease comparison, which other clients send. |
| `Txn` | A procedure in the leader's pipeline, on pending state | Reading on the receiving node and committing optimistically needs no forwarding, but turns every hot key into retries that etcd does not have. |
| `Compact(revision)` | One replicated number that only this API reads | Native compaction drops everything up to now, which would cancel watchers above `revision` and reload lagging mirrors. A number kept per node would differ between endpoints. |
| Watchers | One pulling subscription each | An interval tree with a queue per watcher scales to more watchers, but needs a second path for slow ones. Here a slow client costs no memory. |
| `prev_kv` beyond the row history | Cancel the watcher as compacted | Omitting `prev_kv` would look like a creation. |
| Operations in a transaction | 4,096 in all | We first copied etcd's 128. Our own benchmark, written for an etcd with a raised limit, could not load its data. |

Every page of a range reports how many rows remain, and counting at an old revision is a scan. `PageCounts` remembers the
remainder after each page, so paging takes linear time instead of quadratic.

A node replies to a forwarded write only after applying it, as etcd does. Otherwise a watch started after the reply would
deliver that write again. This first used a subscription to the change feed, and moved to the core loop when feed deliveries
began to be coalesced.

## The comparison with etcd

- The first run hung on our side: etcd reads a watcher's empty key as `\0`, and we did not.
- Seed 4 failed once in the watch comparison, on a machine with a load average of 100. Only etcd's half of the output was kept,
  and 26 reruns of the unchanged code passed, so the cause is inferred. A compaction has no revision of its own, so the follower
  replied before applying it, and a watcher created at once could start below it. That race was real and is fixed.
- Seeds 2, 3 and 5 to 9 passed with 8,000 requests each against etcd 3.5.16, and seed 1 with 2,000 against 3.5.16 and 3.4.23.

The generator avoids three cases in which we deliberately differ. They come from our recollection of etcd's source, and the
comparison does not check them.

## What row history costs

Every node keeps a minute of old row versions, whether or not an etcd client ever connects. A single-threaded loop applied
commits of two rows, a fifth of them a delete and an insert, to 1 million rows without indexes, retaining 360,000 revisions.
The figures are thread CPU time in three alternating runs on a shared machine.

| History | µs per commit | Off-heap memory |
|---|---|---|
| Off | 2.6, 2.3, 2.2 | 256 MiB |
| On | 4.1, 4.0, 4.6 | 416 MiB |

That is about 1% of the core loop at 6,000 commits a second and 5% at 25,000. The effect on end-to-end capacity is not measured.

## Speed

`bench fleet --target etcd --mirrors 4 --records 50000 --rate 2000,8000 --seconds 4 --warm-up-seconds 8 --read-rate 1000`, with
`--endpoints` set to the etcd ports of five local nodes, on an idle 32-core machine, three runs, no wrong answer:

| Rate | Committed a second | p50, ms | p99, ms |
|---|---|---|---|
| 2,000 | 1,995 to 1,997 | 2.9, 3.2, 3.4 | 9.0, 9.6, 10.0 |
| 8,000 | 7,967 to 7,974 | 2.9, 3.2, 3.3 | 10.9, 9.8, 12.0 |

The alternating runs against etcd 3.5.16 were killed by a 45 s limit in the script before they printed anything, so there is no
figure for etcd on this workload.

## Effect on native transactions

184491d, which adds the API and its row history, ran alternately with its parent on a 32-vCPU VM:
`bench fleet --mirrors 8 --records 300000 --read-rate 15000 --rate 6000,10000 --seconds 6 --warm-up-seconds 15`.

| p99 of three runs (ms) | At 6,000 a second | At 10,000 a second |
|---|---|---|
| Before | 27.3 / infinite / 11.0 | infinite / infinite / 11.2 |
| After | infinite / 11.4 / 9.4 | 258 / 13.4 / 13.9 |

No regression shows, but a small one would be invisible: the vCPUs waited 27 to 280 s for their host in each run.
