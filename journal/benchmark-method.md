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
