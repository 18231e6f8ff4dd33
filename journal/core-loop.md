# Moving work off the leader's core loop

## Problem

One thread validated, replicated and applied every commit. A fleet transaction cost it 13-15 µs without Raft and sockets, where
60,000 a second leaves 16 µs for everything, and a bulk row 7 µs. A profile on separate VMs put write validation at 12% of the loop,
the engine at 10% and the sessions' tree maps at 5%. The costs were cache misses, because each wake-up starts cold.

## Options

| Option | Outcome |
|---|---|
| Apply on a worker, then stream and reply | Not built: it adds two thread hand-offs to every commit, 100-400 µs each on those VMs |
| Stream and reply first; a worker publishes groups of batches (6a5b6cc) | Chosen. Only reads wait, and they start the worker at once. Otherwise it wakes for 48 KiB or every 10 ms |
| Extract only the new values' index keys on client loops | The earlier design, for large commits. It left the old row's cache misses and parsing on the core loop |
| Run the whole write on a published view, and check on the core loop that its keys have not changed (b037ce1) | Chosen. That check is read validation, which existed already |
| A JSON scanner of our own | Not built: off the core loop, Jackson limits nothing |
| Session outcomes in one sorted array (692bb96) | Kept on the evidence of that profile; it was not timed by itself |

Validation opens a view for each operation. A view that the pipeline held could expire whenever one group retires a lot of memory,
as a mass delete of large values does.

## What each change gains

Thread CPU time of the pipeline without Raft or sockets, through a driver that was not kept: 1 million rows with one index, batches of 30
transactions that read three uniform keys and an index entry and write two rows. The variants alternated 18 times in six JVMs on a shared machine.

| Cumulative change | Core loop, µs a transaction: median (range) |
|---|---|
| Everything on the core loop, with the engine of the same commit | 11.8 (10.2-14.6) |
| Engine on a worker | 9.2 (6.9-10.6) |
| Writes prepared on another thread | 5.4 (4.5-6.5) |

Removing the [prefix filter](conflict-detection.md#key-ranges-under-overload) from the last variant gave 5.8 (3.8-6.6), so its cost is below the noise.

These are single runs of `bench fleet --mirrors 2 --read-rate 1000` against three nodes, all on 8 cores. The commits differ in other changes too.

| Version | Offered a second | Result |
|---|---|---|
| 0.1.0 | 20,000 from a cold start | Collapsed to 1,703 a second |
| Engine on a worker | the same | p50 2.2 ms, p99 13 ms |
| and prepared writes | the same | p50 1.9 ms, p99 15 ms; the core loop took 0.62 core, a third of it in system calls |
| d630deb | 25,000 | p50 2.1 ms, p99 20 ms |
| d630deb | 45,000 | Collapsed to 7,207 a second, with the leader's core loop idle half of the time |

In the last run the direct writer's p99 was 49 ms and the mirrors' first attempts took 679 ms, so the two mirrors were the limit.
The leader's own capacity could not be reached on these cores. An attempt to time each change with real processes, at 12,000 a second
on 300,000 records beside a compilation, collapsed in every version and gave no figures.

## What it costs elsewhere

- A node's stream is now ahead of its views. A read of a busy node waits for one hand-off to the worker and back. So do the etcd API's
  local reads, its replies to writes, and its watches with previous values. This latency was not measured.
- A write to a key that changed in the last 10 ms, or under a building index, is evaluated twice.
- A node stops taking committed entries while 1 MiB waits for its worker.

The first version did not reset the published index when it loaded a checkpoint, so a restored cluster never became ready. Two tests caught it.
