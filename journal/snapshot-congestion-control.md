# Snapshots yield to commits

## Problem

With a fixed 100 MB/s for each follower, 60 mirrors took 140 s to start, and with peers commit p99 was 219 to 1,592 ms. No fixed
rate suits both a fast link and a narrow or shared one, and transfers between mirrors had no limit at all.

## Roofline

Twenty million rows are 0.68 to 0.76 GB of chunks, and the history is estimated at 0.1 GB compressed. Sixty copies from four links of
215 MB/s take 60 s, so T8's 75 s need 80% of each link. Sixty serving mirrors would take another 14%. With peers the links allow 4 s,
and each mirror's 25 s of CPU time is the limit.

A smaller snapshot must stay one zstd frame of the same rows, for 0.2.0 mirrors. `ChunkCompressionTable` on 20 million rows, one run:

| Level | 1 (kept) | 3 | 6 | 9 | 16 |
|---|---|---|---|---|---|
| Ratio | 4.53 | 3.98 | 4.17 | 4.38 | 5.05 |
| With matches of at least 7 bytes | 4.53 | 4.08 | 4.30 | 4.56 | 5.04 |

Level 16 saves 10% for 50 times the CPU time. A second, columnar format was not tried: nodes would have to keep both.

## The controller

`SIMULATION_MAIN_CLASS=ReloadStormTable bin/simulate 215` runs the production code in simulated time: five nodes, 12 mirrors with
1,200 transactions a second, a round trip of 2 ms, 60 downloads, and FIFO links of 215 MB/s. It has no CPU cost and no packet loss.
Healthy p99 is 8.2 to 9.0 ms. Cells are p99 in ms after the first second for three seeds, and the share of the link that chunks got.
Rows 1 to 3 were made by disabling the calls of `BandwidthBudget` that the later rows add.

| Variant | Each node's uplink | One link from the store to all mirrors | Four hosts, each with 15 loading and 3 serving mirrors |
|---|---|---|---|
| 1. Fixed 100 MB/s | 9.2, 9.1, 8.9 (46%) | 4,133, 4,169, 4,101 (98%) | 37, 41, 9.7 (47%) |
| 2. Pings between nodes | 10.0, 10.3, 10.2 (91%) | 4,692, 4,567, 4,903 (98%) | 716, 797, 718 (92-96%) |
| 3. And pings to the node's own mirrors | 10.4, 9.9, 9.9 (90%) | 12.2, 849, 12.5 (90-97%) | 25, 89, 26 (79-96%) |
| 4. And paced downloads | 10.0, 9.4, 9.8 (90%) | 12.3, 546, 12.2 (92-96%) | 13, 36, 21 (83-98%) |
| **5. Pings to all reading clients** | 10.1, 10.2, 10.1 (90%) | 12.6, 12.5, 13.3 (97%) | 12.3, 13.6, 12.1 (76-82%) |

- Variant 2 alone is worse than the fixed rate wherever the queue is not at the node.
- In its first second, variant 5 has a p99 of up to 10, 17 and 34 ms.
- In the second seed one follower has no mirror, and so had no signal before variant 5.
- A start at 100 MB/s on a link of 60 MB/s gave the first second a p99 of 50 to 61 ms; a start at 20 MB/s gave 13 to 15 ms.
- The first target was 1.5 times the baseline plus 0.5 ms. It took a chunk in transit for congestion: it used 57% of a link of
  60 MB/s, and with peers the fleet needed 20 s and 11 copies from the store. Allowing one chunk's transfer time gave 92% and 4.9 s.
- Sampling only answered pings **failed**: the longer the queue, the fewer samples. An unanswered ping now counts with its age.
- Pings to mirrors at first lowered the rate of a one-node store for good, because only pings between nodes raise it.
- A window, as in LEDBAT, needs acknowledgements that 0.2.0 mirrors do not send, and history has none. It was not built.
- `ChunkQueue` shared one timer between its budget and a 20 ms poll, so it could sleep through 20 ms of budget. That is a likely
  reason for the 1.36 times bytes over budget of 0.2.0. It was found by reading, and not measured alone.

## Slow peers

`ReloadStormTest`, as in [reload-storm.md](reload-storm.md), but a mirror's requests now share its uplink. Seconds / store copies, one seed:

| Variant | Healthy | Dead | Uplink 1/4 | Uplink 1/100 | Corrupting |
|---|---|---|---|---|---|
| 0.2.0 | 4.6 / 1.0 | 11.7 / 1.9 | 15.4 / 1.0 | 17.3 / 3.3 | 8.6 / 1.8 |
| A peer refuses what it cannot send in 250 ms | 4.6 / 1.0 | 8.0 / 1.1 | 5.6 / 1.0 | 18.8 / 1.1 | 5.6 / 1.1 |
| **And requests are hedged after 400 ms** | 4.7 / 1.0 | 5.4 / 1.1 | 6.1 / 1.4 | 19.6 / 1.5; healthy mirrors 5.9 | 5.6 / 1.2 |

A requester cannot tell a slow peer from one that waits for its source, but the peer can. The stricter model also showed a mirror
turning to the leader after timeouts that its own link had caused. It now waits for two of the leader's lease replies first.

## Requests that wait at a node

A download paces its requests, but a node that serves older downloads first answers the 24 waiting ones in one burst: 33 ms of a link
of 150 MB/s. Failures of the case with shared hosts in `SIMULATION_MAIN_CLASS=SeedSweep bin/simulate SnapshotCongestionTest '.*' 0 59`:

| Variant | Runs with a doubled p99 |
|---|---|
| Before | 7 of 60 |
| A window that starts at 2 and grows every 16 chunks | 5 of 60; with faulty peers it also fails `ReloadStormTest` |
| That, and no increase above half the target delay | 2 of 58 |
| That window, and a pause from twice the target delay | 27 of 59 |
| **At most the bandwidth-delay product plus four requests, without peers** | 0 of 60, at most 1.6 times the healthy p99 |

The other two cases passed all 60 seeds before and after. With 60 downloads on links of 215 MB/s, one seed gave 10.1 ms (91%), 12.8 ms
(96%) and 12.1 ms (78%), like variant 5 above. The bound has not been timed on real machines.

The test requires 50% of the shared hosts' links, because it measures the second second, before the rates have converged: the 60 seeds got 51 to 83%.

## Noise that is no queue

On hosts with CPU steal, 60 cold mirrors took 145 and 244 s, with [idle links and cores](time-at-full-size.md). `ReloadStormTable` now adds noise to all machines, 3 s before the downloads.
The kernel at hand has no netem, so there is no figure with real packets. Cells are the share of links of 215 MB/s, and the p99 in ms before / during 60 downloads, over three seeds:

| Bottleneck, noise | Before | Noise from 3 spreads alone | **Spreads above a floor** |
|---|---|---|---|
| Nodes' uplinks, none | 94%; 8.4 / 10.6 | 95%; 8.4 / 10.7 | 96%; 8.5 / 11.0 |
| The same, 4 ms of jitter | **12%**; 26 / 25 | 78-89%; 26 / 27. With 2 spreads 14% | 78-81%; 25 / 30 |
| The same, stalls of 3 ms | 74-75%; 19 / 23 | | 84-85%; 20 / 25 |
| The same, stalls of 25 ms | 67-74%; 100 / 114 | | 75-77%; 98 / 126 |
| The same, jitter and stalls | | 73-77%; 34 / 41 | 64-72%; 37 / 42 |
| One link to all, none | 94-95%; 11.2-11.5 [earlier](delay-measurement.md) | 93-94%; 8.4 / 12.1 | 95-96%; 8.6 / 11.1 |
| The same, jitter | | 90-91%; 27 / 28 | 88-89%; 25 / 29 |
| Hosts with 15 downloads each, none | 90-92%; 12.1-13.9 earlier | 92-93%; 8.4 / 18.1 | 91-93%; 8.2 / **18.2** |
| The same, jitter | | 84-89%; 26 / 34 | 75-81%; 25 / 34 |
| Hosts with 4 downloads each, none | | | 96-97%; 8.4 / 12.2 |

- I expected stalls to be the cause, but they cost little more than the time they take. Jitter is: it lifts the least of several round trips above the baseline for good, and the rate
  falls until half a chunk's transfer time covers it.
- The *spread* is the median less the minimum of the filter's samples, which a queue leaves small. Alone it has a cliff between 2 and 3 spreads, and misses a delay that shifts all round trips.
  The floor, the 10th percentile of the last 256 delays, covers that. The filter of three samples needs 4 spreads, and that of six 2.
- **The price:** 15 senders at 90% of one link make a queue that looks like jitter. The nodes used to back off from it by accident; now only the downloads' own half chunks bound it.
  A quarter of a chunk lowered that p99 to 14-16 ms, but healthy mirrors beside faulty peers then needed 7.4 and 7.8 s in `ReloadStormTest`, whose limit is 7.0.
- Pauses of all senders at the same wall-clock time would measure the noise directly. They were not built.

A leader that logs under 32 KB/s now serves like a follower, which adds a fifth link when a whole fleet starts. Under load it still sends nothing: four links carry 60 copies in about 35 s.

### On separate machines, at 10d7da6f

Five nodes and 15 VMs of 8 vCPUs, each with one serving and four cold mirrors of 20 million rows, under 6,000 transactions a second. One run each, before the
[limit on load threads](background-priority.md#several-loads-on-one-machine). Several VMs lost 2 to 4 cores to steal.

| Case | First, median and last mirror | The store sent | Failed transactions |
|---|---|---|---|
| Without peers | 35, 54, 124 s | 40.8 GB, and 1.1 GB/s for the 20 s in which all mirrors were loading | 14,433 |
| With peers | 39, 55, 87 s | 0.86 GB | 15,296 |

The links no longer bound the start. The mirrors' VMs had 0.0 to 0.3 idle cores, and at about 55 CPU s each, four mirrors need 32 s there even without steal. One node with 4 cores of steal
still fell to 1 to 8 MB/s for 15 s.
