# Restarting a mirror

## Problem

The cache was written only by `close()`. A crash left none, or an old one, and with `close()` a cached restart took longer than a reload.

## Options

| Option | Verdict |
|---|---|
| Keep the downloaded chunks | Free, but useless once the store has dropped the history after them: about 8 minutes at 6,000 transactions a second. |
| Download each new checkpoint | By estimate 270 MB/s for 60 mirrors, all the time. |
| Write snapshots periodically | A compaction after the last one forces a reload, so `close()` would still have to write. |
| **Periodic snapshots and a log of batches** | Independent of the store's retention. `close()` only flushes. |

Only the last was built. The log needs neither syncs nor checksums, because history hashes chain the batches and the first probe checks the digest.

The log's limit trades CPU time for restart time. At 1/16 to 1/8 of the data, a mirror of 20 million rows under 6,000 transactions a second
writes a snapshot every 85 to 170 s. At about 16 s of CPU time each, that is 0.1 to 0.2 core, only with a cache directory. The longest log
holds about a million commits. T7's 4 s after every crash would need a fifth of that, and most of a core.

## Small copies of a busy store

That limit makes the cost of snapshots independent of the data's size. With 1 million rows under 6,000 transactions a second, a mirror wrote one every few seconds, to save a replay of 0.3 s.
Sixty such mirrors on one machine also share the nodes' disk. `SnapshotSchedule` therefore keeps snapshots 30 to 60 s apart, unless the log reaches 128 to 256 MiB.
A restart of such a mirror replays about a second more. Nothing changes at 20 million rows.

`bench deploy --mirrors 2 --read-rate 1000 --warm-up-seconds 15 --seconds 60` ran once with each rule on one node, at 591d0463 and 292ef68f. In 58 s of its control phase, each mirror replaced its snapshot
10 times before and once after, and its `revmirror-load` threads took 126 and 9 ms a second. For 60 mirrors that is 7 cores. The deploy was not repeated on 32 cores.

## Observations

`bench/src/test/restart/time-restarts` compares two versions. The figures here are single runs of its `RestartTimer` under a profiler, on
8 cores of a machine with a load average of 35 to 67. They show proportions, and are no benchmark results.

| 20 million rows | Until serving, s | `close()`, s |
|---|---|---|
| Cold, under 0.1 million commits to replay | 7.8 | 3.1, which finishes the first snapshot |
| Cached, empty log | 3.8 | 0.09 |
| Cached, 0.48 million commits in the log | 5.9 | 0.09 |

Replay takes about 5 µs a commit on one thread, mostly in the engine. That is 65 MB/s of history, against about 800 MB/s of rows for chunks
on 8 threads, so **history still does not replay as fast as chunks load**. Halving the store's checkpoint interval would save a cold
start about 1.2 s on average. It was left alone until checkpoints are shown to cost transactions nothing.

## Ready, then `STALE`

A copy that catches up became ready with the first probe younger than the staleness bound, so with a lag of almost 2 s. The next delay, such
as a large batch of an index build, made it stale. Being ready also cuts the time for which it tolerates a lagging source from 6.4 s to 0.8 s,
so it could drop its stream. `MirrorRestartTest` reproduces the symptom with a narrow link and a pause of 0.5 s; the original run was not repeated.

`CatchUpGate` now waits for a lag of 250 ms. A distant mirror never gets there, so a lag of at most 1.5 s that has not fallen for 2 s
counts too. A mirror that is slower than the stream for seconds still goes stale, as it must.
