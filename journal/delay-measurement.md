# One delay estimator

## Problem

Source choice, leader placement and snapshot pacing each had their own statistics: eight estimators in all. `SlowFollowerTest` failed at
seed 57, and `SnapshotCongestionTest` had been lowered to 50% for shared hosts. All three now use the percentiles of `RecentLatencies`, and
the last two time their pings with `PingTimer`. This entry supersedes the rules, though not the measurements, of
[slow-followers](slow-followers.md), [slow-leader](slow-leader.md) and [snapshot-congestion-control](snapshot-congestion-control.md).

The messages were not merged. `DelayProbe` waits for a read barrier, `PeerPing` carries the delay matrix, and 0.3.0 nodes and mirrors
must understand all of them during an upgrade. The client's keep-alive is now a `ClientPing`.

Sweeps are `SIMULATION_MAIN_CLASS=SeedSweep bin/simulate TEST PATTERN 1 N`. A rule was disabled by editing its condition.

## Source choice

A round probes all followers at once. That removes the rotation, the trial, the recovery rounds and the choice of a peer.

| Variant | Failed cases of `SlowFollowerTest` |
|---|---|
| Sample at the next slot; slow above 1.5 times the best 90th percentile. With the first hedging limit below | 27 of 360: a suspended mirror gets some answers before a pause and others after it |
| Sample at twice that limit, and drop the round if the timer is late | 10 of 270: a pause of 40 ms fits into the round, and one percentile cannot see both a stall and 1.7 times the median |
| **End the round at four times the first answer; one rule for the median and one for the 80th percentile** | 0 of 960 |

Deleted without a loss in `SlowFollowerTable 5 12 2000`: the outlier count (under 3% loss the p99 is 9.0-9.5 ms, and was 9.6-10.0; it took
minutes to act), the doubling after a relapse, and the second subscription during a move. In the first 2 s of the five other faults the p99 is
13.3-15.3 ms, and was 13.2-15.4. A steady client sends four probes a second instead of two.
The extra rounds and the moves have [budgets](wide-fleet.md#changes).

## Hedging

At seed 57 one fetch took 7.0 ms against a median of 4.35. The hedger paused for 16 times the excess, 42 ms, while its source was slow. The
random draws have changed since, so `StreamHedgerTest` pins the cause, and `SlowFollowerTest` keeps the seed.

Now only fetches that end no wait cost anything, and there is a reserve. Charging them by count **failed**: on a link of 125 KB/s each one
duplicates the whole backlog, and mirrors became stale in at least 3 of 24 seeds. They are charged by duration.
`HedgingTable 0 20 50` gives the fetches a second of a mirror with 100 transactions a second, for one seed. The p99 was the same in all columns.

| The leader stalls, five times a second | 0.3.0 | 5% of the time | **2% of the time** |
|---|---|---|---|
| Never | 0.2 | 0.1 | 0.1 |
| 20 ms | 9.0 | 9.7 | 6.6 |
| 50 ms | 32.1 | 12.7 | 6.5 |

Two of the 6.5 are the reserve, spread over the 10 s of the run.

## Leader placement

| Rule disabled | Result | Verdict |
|---|---|---|
| The surge detector, the second back-off, a balance for each voter, and two grades of disk lag, all at once | 0 of 660 cases of `SlowLeaderTest` fail; `SlowLeaderTable 5 10 12` is as before | Deleted. The utilization now follows within a third of a second, to cover a surge; that was not tested on real processes. |
| A raised peak counts as a loss among followers | 0 of 120 seeds with loss on all links | Deleted |
| Loss among followers suspends the delay rule | 8 of 120 move the leader | Kept |
| The leader acts only over a fast link | After 200 ms on all links, 9 of 10 seeds move the leader, against none | Kept |

The rules for a moderately slower and for a busy leader were not disabled: their gains come from CPU time, which the simulation lacks.

## Real processes

The command of [the last section](#a-slow-follower-in-040), three alternated runs on 32 cores, without the last two changes above (the 2%
and the raised peak). The host withheld 162 and 301 s of the first pair, so it compares nothing. No transaction failed. Cells are the p99 in ms
of the first 2 s / afterward.

| Fault | Before this change | After |
|---|---|---|
| Follower: 40 ms of delay | 41 / 8.1, 37 / 7.7, 20 / 7.3 | 9.4 / 7.6, 9.2 / 6.4, 10.0 / 7.2 |
| Follower: stalls | 8.7 / 6.4, 7.5 / 5.9, 9.7 / 5.5 | 7.2 / 5.3, 6.7 / 5.8, 6.5 / 6.0 |
| Follower: suspension | 24 / 9.9, 8.5 / 5.7, 9.3 / 6.0 | 6.4 / 5.4, 7.2 / 4.8, 5.9 / 5.4 |
| Leader: 40 ms of delay | 401 / 7.8, 462 / 7.0, 424 / 6.9 | 383 / 6.6, 459 / 6.8, 421 / 6.6 |
| Leader: stalls | 2,053 / 880, 613 / 6.6, 621 / 7.3 | 476 / 6.4, 464 / 7.4, 464 / 7.1 |
| Leader: suspension | 854 / 20, 82 / 4.7, 62 / 4.2 | 55 / 4.8, 77 / 4.1, 54 / 4.3 |

## Snapshots

A trace of the decreases showed why shared hosts got so little: the nodes lowered their rates. Each host's queue was short but frequent, and three
delayed pings in a row, to different hosts, were common. Scratch builds in the set-up of `SnapshotCongestionTest`, three to five seeds each:

| Variant, shared hosts | Least share of the links | Highest p99 over the healthy one |
|---|---|---|
| Three pings 10 ms apart, in eight tunings | 55-79% | 1.4-1.9 |
| **Six pings 5 ms apart** | 89-90% | 1.8-1.9 |
| That, and one request outstanding beyond the bandwidth-delay product | 93% | 1.3 |

The last row is rejected on paper: a lone download would never be limited by its budget, so its window would not grow. Three are allowed, one fewer than before.

A low percentile of the recent round trips as the baseline needs no state, but **failed**: the 20th absorbed the standing queue (11.5-11.6 ms at 98%
of the nodes' uplinks), and the 10th left as little as 67% of them. During a transfer the baseline rises only to the least round trip, as before.

`ReloadStormTable 215`, the range of three seeds. The healthy p99 is 8.1-8.9 ms.

| Bottleneck | 0.3.0: p99 in the first second / afterward (share) | Now |
|---|---|---|
| Each node's uplink | 9.2-10.7 / 9.9-10.3 (90%) | 12.6-15.0 / 10.2-10.6 (93-94%) |
| One link to all mirrors | 13.0-15.8 / 12.3-12.4 (96-97%) | 15.4-17.0 / 11.2-11.5 (94-95%) |
| Four shared hosts | 10.6-18.3 / 11.5-16.0 (78-80%) | 14.6-19.3 / 12.1-13.9 (90-92%) |

The first second is worse. The added p99 is 2 to 5 ms, not the 1 ms that we aimed at: one chunk takes that long, so less needs smaller units on the wire.
The test passes at 80% in 180 of 180 cases. None of this was timed on separate machines.

The reports of failed peers to the store were removed and restored: without them, healthy mirrors beside corrupting peers, or peers with a full disk,
needed 8.0 s in `ReloadStormTest`, whose limit is 7.0.

## Piggybacking

Kept, and not measured again. It gains nothing on one machine, but on separate machines it lowered the median by 0.2-0.4 ms and the p99 by 0.6-3.1 ms in
each of four phases, switched by the wall clock ([packets](packets.md)).

## A slow follower in 0.4.0

Transaction p99 of version 0.4.0 in ms, as the range of three runs, with five nodes and 8 mirrors on one 32-core AMD EPYC machine:

```sh
bin/revmirror bench degraded --mirrors 8 --records 50000 --read-rate 2000 --rate 3000 --seconds 9 --warm-up-seconds 15 \
  --faults delay,stalls,suspension --on follower,leader
```

| Fault of one follower | Before | First 2 s | Afterward |
|---|---|---|---|
| 40 ms of delay | 7.0-13.3 | 9.2-10.0 | 6.4-7.6 |
| Paused for 400 ms of every second | 5.8-6.0 | 6.5-7.2 | 5.3-6.0 |
| Paused for 40 of every 50 ms | 5.6-6.1 | 5.9-7.2 | 4.8-5.4 |
