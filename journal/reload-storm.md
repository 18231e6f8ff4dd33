# Sixty mirrors reloading at once

## Problem

Sixty copies of a snapshot must not come from the leader or saturate followers, and with a safe budget they take minutes.

Unless stated otherwise, figures come from `ReloadStormTest`: the production download, service and peer code in simulated time,
with 60 mirrors, 4 followers, 600 chunks of 1 MB, uplinks of 215 MB/s and a budget of 100 MB/s per node. It models uplink
bandwidth only, not CPU, downlinks or latency, and each figure is one seed. The floor is 2.8 s, one copy over one link.

## Budget alone

90.0 s and 60 copies, exactly bytes over budget, with half of the mirrors done by 55% of that time. The queue is ordered by the
download's start time, which the mirror sends, so that all nodes favour the same mirror.

## Peers

BitTorrent-style bitfields were not built: the store already sees who asks for each chunk, so it can refer later requesters to
earlier ones with no further messages. Chunks are spooled to an unlinked file, because a heap window would serve only mirrors
that start within a second or two of each other. With the spool, mirrors starting 5 s apart also cost one copy in all.

Seconds / store copies. In the fault columns 6 of the 60 mirrors fail after 0.5 s, the first mirror among them.

| Variant | Healthy | Dead | Uplink 1/4 | Uplink 1/100 | Corrupting |
|---|---|---|---|---|---|
| 1. First choice from the later half of earlier requesters | 4.6 / 1.0 | 9.6 / 1.8 | 14.9 / 1.0 | 12.5 / 3.5 | 7.9 / 3.2 |
| 2. As 1, but the previous requester first (a chain) | 5.0 / 1.0 | 9.9 / 1.8 | 13.2 / 1.0 | 16.1 / 4.9 | 5.9 / 3.2 |
| 3. As 1, peers with high latency asked last | 5.4 / 1.0 | 10.2 / 1.7 | 22.3 / 1.0 | 12.6 / 3.8 | 8.9 / 3.1 |
| 4. As 3, four candidates, first choice uniform | 11.8 / 1.0 | 14.4 / 1.4 | 26.7 / 1.7 | 16.4 / 2.0 | 13.1 / 2.9 |
| 5. As 1, each mirror in its own random chunk order | 6.5 / 1.4 | 10.4 / 2.5 | 16.7 / 3.4 | 12.8 / 3.8 | 6.8 / 2.2 |
| 6. As 1, a peer is excluded after two failures, not one | 4.6 / 1.0 | 12.9 / 2.2 | 14.9 / 1.0 | 19.8 / 4.5 | 7.9 / 3.2 |
| 7. As 6, failures are reported to the store | 4.6 / 1.0 | 11.7 / 1.9 | 15.4 / 1.0 | 17.6 / 3.8 | 7.2 / 3.1 |
| **8. As 7, the store delays reported mirrors by 0.5 s** | 4.6 / 1.0 | 11.7 / 1.9 | 15.4 / 1.0 | 17.3 / 3.3 | 8.6 / 1.8 |

- With a uniform choice (4), the busiest mirror uploads 4.2 copies; from the later half, 1.5.
- I expected latency ranking (3) and random order (5) to win. Both lost. A peer's latency includes its wait for its own source,
  which is the likely reason that it says little about the peer.
- Variant 6 is slower in this model. It guards against something that the model lacks: cold JVMs timing out together on their
  first TLS handshakes, excluding each other and all falling back to the store.
- Variant 6 **failed the test's limit of 4 copies**. Counting the store's chunks by requester had shown that whoever the store
  serves stays in front, so each faulty mirror in front costs a whole copy; and every mirror found each faulty peer by its own
  timeouts. Changes 7 and 8 address those two causes.

## On real processes

One run of 16 cold mirror JVMs with peers against five nodes on loopback, without TLS or writes: 3.0 million rows in a snapshot
of 111 MB. The followers sent 1.02 copies and the leader none, and every mirror had the store's row count. The machine's load
average was 120 on 32 cores, so the load times (13 to 19 s) are not performance figures.

## The history after the snapshot

T8 missed its commit p99 on separate machines, more so with peers than without. The budget covered only chunks. A loaded mirror then
replays up to half a snapshot's size in history, which was sent at link speed and batch by batch from a client loop. With peers all
60 mirrors reach that point together. This cause comes from reading the code; it was not isolated on those machines.

A log extent is now compressed on a reader thread, sent as one frame and charged to the same budget. Only a mirror whose lag is
shrinking is delayed, so a budget below the write rate cannot keep a mirror from catching up. The budget's burst fell from 20 ms
to 5 ms: at the default rate, 20 ms of it occupy a link of 215 MB/s for 9 ms.

A small reproduction was **inconclusive**: three TLS nodes with uplinks shaped to 21.5 MB/s, a budget of 10 MB/s, 370,000 rows and
four cold mirrors on 8 loaded vCPUs, one run each. The nodes sent 130 MB against 141 MB. The worst 2 s had a p99 of 81 ms against
62 ms, but the runs already differed by 20 ms before the mirrors started.

Chunks have connections of their own and are read on other threads. Moving those connections to a separate loop was not built: by
estimate, encrypting and writing a chunk of 210 KB takes 0.35 ms, or 4% of each of four client loops at the full budget.

## Slow peers

A peer that was slow but inside the 3 s timeout held the fleet to about its own upload rate (15 s against 4.6 s). That, and the fixed
budget, were replaced in [snapshot-congestion-control.md](snapshot-congestion-control.md).

## One mirror with 20 million rows (T7)

Commit 2f8ac80, five nodes on loopback, 6,000 transactions a second from one other mirror, a snapshot of 0.76 GB. The mirror was
limited to 8 cores with `taskset`, but **shared them with unrelated work**: the load average was 35 to 66 on 32 cores. The
command was `bench reload --records 20000000 --mirrors 1 --read-rate 10000 --seconds 22` with `--listen` and `--endpoints`. No run
had a wrong answer, and peak resident memory was 4.7 to 4.8 GB.

| Start | Seconds until serving | Target |
|---|---|---|
| `--mode cache`, no snapshot bytes transferred | 5.6, 3.2, 3.8 | 6: met |
| `--mode cold --compact-first` | 13.0, 9.95, 9.6 | 10: met in two of three |
| `--mode cold` | 17.5, 13.0, 11.2 | 10: **missed** |

Polling the status during the 13.0 s run without compaction showed 2.3 s until the first chunk was loaded, 6.0 s for the chunks,
0.4 s to finish the engine and 3.9 s to replay 580,000 commits on one thread. A further run with a profiler (12.0 s) had SHA-256 as
most of its first samples, presumably not yet compiled, and then allocation (presumably page faults), decompression and hashing.

Replay is the part that grows: a checkpoint is written after an eighth of the data size in log bytes. Halving that interval would
save about 2 s in the case above, but doubles the checkpoint writes that disturb commits. That was not tried, and nothing was changed.

The real ten-minute pause ran once, on commit 756997f, with two other mirrors and without a core limit. The mirror missed 3.96
million revisions, which were compacted, and served 6.8 s after it woke, with a peak of 4.7 GB. There was no wrong answer, no
election and no snapshot byte from the leader. Latency was poor on that overloaded machine: p99 was 2.6 s during the reload, for a
cause that we did not find, and 2,212 transactions failed in the first 11 s of the run.

### Where the time goes

A cold mirror shared 8 vCPUs with three idle nodes, whose two followers had a budget of 200 MB/s each, at a load average of 30 to 55.

| Step | Seconds | Bound |
|---|---|---|
| Until the first chunk is loaded | 0.9 to 2.2 | Class loading, connecting, and 400 MB of tables on one thread |
| Chunks | 3.1 to 6.1 | 1.8 s by the budget; about 3.1 s for the 25 s of CPU time on the loading threads |
| Trees and digest | 0.3 to 0.7 | One thread |
| Replay of 1.02 million commits, about the most at 6,000/s | 3.2 to 4.9 | One thread; over a third of applying is cache misses |

Of those 25 s, 3 to 5 s are [page faults](page-faults.md), 2.7 s decompression and about 7 s code that C2 has not compiled yet.
Two changes gained nothing in alternating runs and were dropped:

| Change | Without, s | With, s |
|---|---|---|
| Fault in the tables on all cores (from start to first chunk) | 1.50, 0.68, 1.13 | 1.07, 1.09, 0.79 |
| Load eight chunks of index members early, so that their code is compiled in time (total, 0.28 million commits) | 6.8, 7.8, 7.5, 7.0 | 7.2, 7.6, 7.3, 6.9 |

Halving the checkpoint interval remains the largest lever. It was left alone, because transaction latency ranks above T7.

### On commit 547f780

Five nodes and the load ran on 8 vCPUs, and the mirror on 8 others, at a load average of about 10. No run had a wrong answer.

| Start | Seconds until serving | Target |
|---|---|---|
| `--mode cold --seconds 12`, with about 0.8, 0.95 and 1.07 million commits to replay | 11.6, 10.5, 11.5 | 10: **missed** |
| `--mode cache --seconds 14`, one run, no snapshot bytes | 2.4 | 6: met |

I expected a quieter machine to be faster, and it was not. One more cold start, without writes, took 2.3 s to the first chunk, 6.2 s for
the chunks, 0.4 s to finish and 4.8 s to replay. Touching 4,400 MB on those 8 vCPUs took 2.8 s by itself.

Two runs of `--mode paused --pause-seconds 5` measured nothing: the mirror resumed without a reload, presumably from its socket
buffers. That case and `--compact-first` have no figure for this commit.

## The runs of each release

| Version | Case | Commit | Runs or phases |
|---|---|---|---|
| 0.1.0 | T7 | 2f8ac80; the long pause at 756997f | See above |
| 0.1.0 | T8 with peers | 2e3ceee | First, median and last mirror after 16, 49 and 57 s; 0.72 GB from the store; 7,812 failed transactions |
| 0.1.0 | T8 without peers | 2e3ceee | 26, 82 and 147 s; 43.2 GB from the store; 4,611 failed transactions |
| 0.2.0 | T7, cold (s) | 547f780 | 11.6 / 10.5 / 11.5. A 5 s pause fitted in the socket buffers, so the paused case gave no figure. |
| 0.2.0 | T8 with peers, last mirror (s) | 926eec4, 547f780 | 49.9 with 5 loaded mirrors / 41.5 with 10 |

In 0.1.0, peers finish 2.6 times sooner, but on these VMs they disturbed commits more. We had expected the opposite, since the store
sends 60 times less. The VMs shared hosts, which may be the cause; that was not checked.

With 0.3.0, at eb925f7a, 60 cold mirrors loaded 20 million records without peers, beside 20 that carried the transactions. All served after 91 s. The transaction p99 was 69 ms
meanwhile, against about 33. There was no election, and the leader sent no snapshot bytes. The largest mirror had 4,958 MB resident.

With `--peers 8000`, at 505ba9b3, the first served after 27 s and all after 50 s. The store sent 856 MB of 40,979, and the leader none. The p99 was 86 ms
meanwhile and about 22 afterward. Three mirrors loaded on each VM, beside one that carried transactions, whose start delay had a p99 of 10 ms.

Writing the 20 million records into an idle store took 102 to 121 s.
