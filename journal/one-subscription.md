# One subscription for mirrors, backups and watches

## Problem

A mirror streamed through `StreamFollower`, over the client's connections. `watch`, the continuous backup and `revert` used `BatchStream`, which did its own discovery,
fencing and failover on a raw thread, in 515 lines. Each rule of the mirror had to be found again there, by a bug:

| Fault of `BatchStream` | Its own fix |
|---|---|
| It dialed only the configured endpoints, and ended after three `member replace`. | A second list of members |
| It ended with an error from before a subscription that had worked, or counted a blocked consumer as an outage. | Clear the errors, and restart the timeout. |
| Another cluster at a former endpoint ended it. | Count the members instead of the endpoints. |
| A removed node's outdated members hid a revocation. | Count only those that a current node reported. |
| It resumed by revision alone, and missed a replaced commit. | Keep the history hash, and ask for skipped ranges on a further connection. |

It also knew nothing of epochs and successors, so a backup could not follow `recover`.

## Options

| Option | Verdict, by reasoning |
|---|---|
| Teach `BatchStream` the one-history rule | A second implementation of the rule that matters most. |
| Run a mirror with a listener | A backup would hold all data, and a reload skips commits. |
| Call the consumer on the client's loop | A blocked pipe would stop the heartbeats of all connections, which nodes take for congestion. |
| Let the consumer pull | The backup reads whole snapshots on its thread, and would receive commits late meanwhile. |
| `Subscription` with a `Subscriber` interface, and a `ChangeStream` that queues batches for another thread | Chosen. A full queue stops only the stream's socket. |

The mirror's path for a batch is the same calls on the same thread; only the revision is now read through the interface.

A backup stores its cluster id and `ClusterHistory`, which replace the term. So a loss is also detected across a gap, where no hash can be compared. `revert` then fails with `HISTORY_MISMATCH`,
where it used to skip every row. A catalog of 0.5.0 has no history. Its hash is compared instead, and across a gap it is [refused](bug-backup-of-lost-history.md).

## Cost

Three alternating runs of each version, on four cores of a machine whose load average was about 100, so only large differences would show:

- `watch --after 1` over an import of 500,000 rows took 3.8 to 4.9 s with 0.5.0, and 3.4 to 4.0 s now. Up to the first row, it took 0.70 to 0.79 s and 0.76 to 0.86 s.
- A backup caught up on those 27 MB in 2.2 to 2.7 s with 0.5.0, and in 2.0 to 2.9 s now.
- In `bench fleet --mirrors 1 --passive-mirrors 1 --records 20000 --rate 300`, the passive mirror used 0.090 to 0.098 cores before this change, and 0.095 to 0.104 after it.
  The commit medians were 31, 36 and 48 ms before and 28, 60 and 62 ms after. They are queueing for the CPU, and compare nothing.
- The simulation has no such noise. `SIMULATION_MAIN_CLASS=HedgingTable bin/simulate 0 10 40` gave a commit p99 of 7.7, 12.5 and 43.1 ms, and the same fetch rates, before and after.

These clients no longer fall back to the wire version of older nodes, like all others. A backup is upgraded after the nodes.

## What the merge found

Two fixes of `BatchStream` were missing from the mirror, and now serve all clients:

- On an idle store, a node that had streamed for under 3 s still counted as tried. If its connection closed and the others had compacted, the mirror reloaded without asking it again.
- A client that most members refused reported `NO_QUORUM` while a removed node at a configured endpoint still accepted it.

## Tests

`ChangeStreamTest` and `SubscriptionTest` on scripted nodes, and `StreamFailoverTest`, `LostHistoryTest` and the tests of recoveries on real ones.
