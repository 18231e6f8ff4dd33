# Benchmark method

The benchmark has to load 60 to 300 JVMs with 9 million reads and up to 60,000 transactions a second,
check the answers, and disturb the system as little as it can. The choices in the first table were
made by reasoning before the first run; the rejected options were not built or timed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do direct writes run? | In a process of their own. | Inside each mirror's process. A commit raises the revision floor of its whole process (P6), so every direct write would make that mirror's reads wait. |
| How does the direct writer know what a transaction just read? | Both derive a schedule of raced transactions from the phase's seed. | A message from the mirror arrives after the commit has left, so there is no race. |
| How many transactions are raced? | 0.5%. | With 2%, and about half of them retried, the p99 would be the latency of a planted retry. |
| When is a commit acknowledged? | When a direct write returns. Propagation samples only those. | `transact` on a mirror returns after that mirror has the commit, which hides most of the delay. |
| When does a mirror show a commit? | When a default read has its revision. The reader thread looks once a millisecond. | A change listener costs a thread wake-up for every batch in every mirror, and measures the listener's queue too. |
| When are records sent and checked? | After each phase. | During the phase, the transfer and the check compete for the measured cores and network. |
| What is the model? | Arrays by row id, holding a 64-bit hash of each value: about 50 bytes a record. | A sorted map of real keys and values needs several GB at 20 million records. |
| How is a loaded store reused? | Its rows are scanned into the model, which derives the indexes itself. | A saved model is useless after any run that ends early. The scan's price: a run checks only its own changes. |
| How is an infinite latency written? | `1E+999`, which is valid JSON and parses as infinity. | `null` compares as smaller than any bound in `jq`, and as 0 in JavaScript. |
| How does etcd validate an index entry? | One index key for each entry, written on each change of membership. | One key for each member with a range comparison misses deleted members, and doubles the keys that every mirror loads. |

## Holding the hottest key to 50 transactions a second

Under plain Zipf 0.99 the hottest of 400,000 devices is in about 7% of the transactions: 420 a
second at 6,000, so capacity would measure one key. The planner keeps a draw of a hot rank with the
probability that gives it 50 a second, and otherwise draws uniformly. An entry is also changed by
rows that leave it. At 60,000 a second, transfers out of the largest owner alone would be 67 a
second, so the choice of the moved row is thinned too. `TransactionPlannerTest` counts both.

## What the first runs changed

- **Warm-up.** The first run with 60 mirrors, on a machine with other load, started cold JVMs at the
  full rate and had a backlog before its 30 s of warm-up ended. The warm-up became a ramp of up to
  60 s. The guess that this would prevent the collapse was wrong; see [baseline.md](baseline.md).
- **The checker's first finding was in the etcd peer.** Four commits had read an absent permission
  that was then inserted and deleted again. etcd compares the mod revision of an absent key with 0,
  so it cannot see this. The history is still serializable, so the check of undone changes is off for
  etcd alone. Tombstone rows would close the gap, at a further cost to etcd.
- **The generator's cost.** Drawing a rank and building its key or entry name takes 154-179 ns (four
  loops of 5 million, on a machine with other load), about 1.4 cores at 9 million reads a second. In a
  profile of the reader thread, over half of the samples were the engine's first loads of a hash
  slot, a row or a tree node.

## Runs that measured something else

With 0.1.0:

- `bench hot` with 60 mirrors on separate machines derives its rates from a phase at 50 a second. That already saturated the
  entry (p50 3 s), so the later phases offered 1 and 4 a second. Only its guarded case is usable.
- `bench bulk` there was stopped after its delete case, so it has no figure for a load.
- `bench reads` at 2 million rows with a default heap took 3.3 µs a read, three times as long as at 50 million. A pretouched
  heap on another VM gave 0.92 µs, so first-touch page faults are the likely cause.
- `bench failover` with several faults lets one phase's restarted node disturb the next phase's "before" interval.

With 0.2.0, `bench hot` calibrates at 50 a second, which already queues on this network. It took 19.5 ms as the uncontended latency, so its
"saturated" phases offered half of the entry's capacity, and its overload was five times, not ten. [benchmark-harness.md](benchmark-harness.md#decisions) has the correction.

## Details of the method

[The manual](../docs/benchmarks.md) has the outline.

### `fleet`

A transaction reads a device, a route, a permission and one index entry. 1/9 transfer a device, 1/18 move a route, and 1/6 insert or delete a permission. Half of the
entries that direct writes race for start empty. The load rises linearly over the first two thirds of a warm-up, and later phases have one of 3 s. Workers get `-Xms256m`, whatever the target.
Mirrors look for a propagated commit every 2 ms.

| Field | Method |
|---|---|
| `mirror_harness_cpu_cores`, `mirror_product_cpu_cores`, `mirror_jvm_cpu_cores` | The parts of that CPU use: the load threads outside calls of the product (wake-ups, inputs, the echo); those calls and all other Java threads; the compiler and the collector. `mirror_read_cpu_cores` is the product's part in read calls, estimated from one batch of reads in 17. Transaction bodies and the recording of results run inside the product's calls and count there. |
| `floor_ms`, `p99_floors` | The floor of a commit, 2.5 `round_trip_ms` plus `sync_ms`, and the p99 as a multiple of it. |
| `round_trip_ms`, `sync_ms` | The median idle round trip from the workers to the echo servers, taken after the phase, and the median time to overwrite and sync 4 KiB on those servers' disks, taken at their start. |
| `echo_p50_ms`, `echo_p99_ms`, `echo_p999_ms` | A bare TCP echo of 512 bytes from the mirrors' processes during the load: 500 a second in the fleet, at most 25 in a mirror. It includes their collector pauses. The server is the coordinator, or each of `--echo-endpoints`. |
| `bound_p50_ms`, `bound_p99_ms`, `bound_p999_ms` | For `fleet`, the latency of five nodes and mirrors that take no time: a simulation of the workload's row conflicts over the echo's round trips and `sync_ms`. It omits index conflicts and direct writers. |
| `clock_error_ms` | The largest possible error of a worker's clock offset, drift included. Only propagation and commit gaps depend on it. |

### `failover` and `degraded`

The top-level fields are those of the phase with the longest commit gap, and with the highest `during_p99_ms`. With `--burst`, the `onset_` fields cover the whole burst.

| Field | Method |
|---|---|
| `resume_ms`, `all_mirrors_resume_ms` | From the fault until a transaction that started at least 10 ms after it has committed: in any mirror, and in each. |
| `longest_commit_gap_ms`, `commit_gaps_over_100_ms` | Intervals in which no transaction of the fleet committed. |
| `unmoved_p99_before_ms`, `unmoved_p99_during_ms` | The p99 of the first and the second third, on mirrors that kept their source node. |
| `p99_ratio`, `during_worst_second_p99_ms` | `during_p99_ms` over `before_p99_ms`, and the worst single second of the former. |

### `reload`

A mirror serves once a default read is answered. The reads of loading mirrors are checked too, but `refused_reads` and propagation cover only the others. In the mode `cache`, mirrors start cold in
a first phase, then close and start again in the same JVM; `restart_seconds` includes `close_seconds`, the longest `close()`. A cold mirror loads the latest checkpoint, if there is one, and streams the history
after it, which `snapshot_bytes` does not count.

### `hot`, `heavy`, `bulk` and `memory`

With `find` the hot entry stays at its size; with `count` it grows. Excess load is refused by design, so `hot_attempts_per_commit` and `hot_committed_p99_ms` cover the transactions that committed, and
`hot_attempts_per_commit_with_failures` also the rest. `hot_min_mirror_share` is the commit count of the least successful mirror over the mean.

The heavy client's answers are checked, and so are its counter and the sizes of its indexes after each phase. An expected rejection counts as completed.
After a bulk job, every mirror's row count, index count and 10,000 sampled values are checked. `memory` has rows of 50 to 250 bytes, and checks each after the churn, the deletion and the reload.

### `reads`

The contenders alternate. A time is the mean for one call on one thread, so equal times at all thread counts mean linear scaling.
`--jvm-option=-XX:+UseTransparentHugePages` gives the peers' heaps the huge pages that the mirror requests by itself.

| Metric | Operation | Check of every answer |
|---|---|---|
| `get_uniform`, `get_zipf`, `get_absent` | A raw point read | The hash of the whole value |
| `find_10` | Up to 10 rows of a uniformly chosen owner | The row count and each row's owner |
| `get_typed`, `find_10_typed` | The same, decoded into a record; mirror only | Each record's owner |
| `permission_check` | Three typed point reads and one typed lookup, in one view; mirror only | Each record's owner and the row count |
| `permission_check_prefetched` | The same after `prefetch` of the three keys; not with 0.2.0 | The same |
| `get_all_16` | `getAll` of 16 raw keys; mirror only, not with 0.2.0 | The hash of each value |
| `transaction_find_10000` | 10,000 raw rows of an index range, in a read-only transaction; mirror only | The row count and the first rows' owner |
| `count`, `scan_100` | An entry's size; 100 rows in key order; mirror only | The size; the first value and the order |
| `live_bytes_per_row` | The heap in use after a collection, plus reserved off-heap memory | |
| `resident_bytes_per_row` | The process's resident memory then, which includes free heap | |
