# Replacing a slow leader

## Problem

With the leader's packets delayed by 20 ms, a fleet at 6,000 transactions a second had over 1% refused for as long as the delay
lasted. A leader stepped down only for a stalled disk or a lost quorum. The rules are in [the manual](../docs/consensus.md#slow-leaders).

## What to measure

| Option | Verdict |
|---|---|
| The leader's commit latency | Not built. It cannot tell a slow leader from a slow network, and names no successor. |
| Round trips between all pairs of nodes, shared in the pings | Chosen. Followers' links among themselves are the reference. A node of five sends 800 small messages a second under load, and 160 when idle. |
| One sample for each reply | Not built. A stall of 400 ms would be one sample among 60. Sampling the age of the outstanding ping at each tick weighs it by its duration. |
| A separate measurement of loss | At first thought unnecessary; see the sweep below. A link has two connections, and on the one without Raft traffic a lost ping waits 200 ms for its retransmission. |

A third of a second is long enough to ignore a collector pause, and short enough to catch a stall of 400 ms in each second.
A pure ratio cannot work where round trips take 0.2 ms and scheduling delays several, so the comparison has a margin of one
sampling interval. That margin, and its tenth below, are the only absolute values.

## How to move

A transfer leaves no outcome unknown, but needs a round trip of the slow leader, and a narrow link must first drain up to 8 MiB.
So the leader gets 50 ms, and then the successor campaigns without a pre-vote. Its log may be one entry short by then. A voter that
refuses it for that reason campaigns at its turn without waiting for the election timeout; in two such takeovers on real processes
the second term began 8 and 9 ms after the first.

## What failed

- The first version compared sustained delays only. It moved the leader within a second when all links became slow, because a
  node's own measurements are newer than its peers' reports, and when all links lost 2%, by chance. A successor must now be faster
  at its peak of the last 4 s, and the leader acts only on reports that are less than 50 ms old.
- The second ignored differences below 10 ms. On virtual machines, a leader with 18% CPU steal had a median round trip of 6.4 ms
  against 2.1. Hot keys saturated, with a p99 of 3 s for minutes; after a manual transfer it was 45 ms. Hence the rule for a
  moderate disadvantage. It compares the nearest peers too, because two other hosts had 3.2 and 4.9 ms, which diluted the quorum delay.

Load can make any leader slow, and before the first move that looks like a narrow link. So one move is accepted, and
`ReplacementBackoff` spaces the next ones: under constant overload they come after 80 s and a further 640 s.
On virtual machines at 25,000 a second, that one move cost 26,000 refusals, because the successor was still compiling.
`SurgeDetector` therefore holds a leader whose commit rate has just doubled. A stall of a third of a second at a steady rate still moves it.

## Simulated results

`SIMULATION_MAIN_CLASS=SlowLeaderTable bin/simulate 5 20 12`: five nodes, six mirrors, 600 transactions a second, round trips of
2 ms, 20 seeds of 12 s each. Cells are median / maximum in simulated ms, in which code takes no time. No transaction failed.

| Fault | Runs with a change | Change, ms | Slowest transaction, ms | p99 before | p99 from 2 s |
|---|---|---|---|---|---|
| Leader killed | 20 | 20.0 / 75.0 | 31.1 / 76.2 | 7.9 / 8.3 | 7.9 / 8.2 |
| Leader paused | 20 | 410.0 / 415.0 | 430.6 / 437.9 | 7.9 / 8.3 | 7.9 / 8.2 |
| Leader: OUTPUT_DELAY | 20 | 410.0 / 425.0 | 278.6 / 401.3 | 7.9 / 8.3 | 8.1 / 8.4 |
| Leader: INPUT_DELAY | 20 | 405.0 / 420.0 | 275.9 / 415.0 | 7.9 / 8.3 | 8.1 / 8.3 |
| Leader: PACKET_LOSS | 20 | 1105.0 / 2965.0 | 22.0 / 41.1 | 7.9 / 8.3 | 8.5 / 9.3 |
| Leader: NARROW_LINK | 20 | 415.0 / 430.0 | 380.1 / 411.1 | 7.9 / 8.3 | 8.0 / 8.2 |
| Leader: SUSPENSION | 20 | 600.0 / 605.0 | 58.7 / 93.8 | 7.9 / 8.3 | 7.9 / 8.2 |
| Leader: STALLS | 20 | 410.0 / 430.0 | 424.6 / 445.3 | 7.9 / 8.3 | 7.8 / 8.1 |
| Leader: SLOW_DISK | 0 |  | 11.0 / 17.4 | 7.9 / 8.3 | 8.2 / 8.5 |
| All nodes: 20 ms each way for 1.5 s | 0 |  | 142.9 / 245.4 | 7.9 / 8.3 | 7.8 / 8.1 |
| All nodes: 200 ms each way for 1.5 s | 0 |  | 1437.5 / 1499.0 | 7.9 / 8.3 | 7.8 / 8.2 |
| All nodes: 0.1% loss | 0 |  | 11.1 / 17.4 | 7.9 / 8.3 | 7.8 / 8.4 |
| All nodes: 0.5% loss | 3 | 1080.0 / 1160.0 | 10.8 / 17.4 | 7.9 / 8.3 | 7.9 / 8.5 |
| All nodes: 3.0% loss | 1 | 695.0 / 695.0 | 11.1 / 23.1 | 7.9 / 8.3 | 8.3 / 8.5 |

The rows with loss predate the next section.

## A sweep over seeds

`SlowLeaderTest` passed only with some seeds, so unrelated commits broke it. Failures in
`SIMULATION_MAIN_CLASS=SeedSweep bin/simulate SlowLeaderTest '.*' 1 60`, continued to seed 120 for the repaired cases:

| Case | Before | After | Cause and change |
|---|---|---|---|
| The leader loses 3% | 8 of 60 | 0 of 120 | Three links each needed two losses in the same second. Lost pings are now counted, and summed over the leader's links. |
| All links lose 2% | 6 of 60 | 0 of 120 | Two links without a loss made a successor. All links among followers are now the reference. |
| Suspended leader, one slow disk | 2 of 60 | 0 of 120 | The slow disk won. Probably the leader's bursts arrived just before its syncs, which hid the lag; that was not traced. The peak lag now orders successors. |
| The eight others | 0 of 60 | 0 of 60 | |

A ping counts as lost if it is 100 ms overdue while the link's other connection delivers, which excludes pauses.
Leaving slow followers out of the reference **failed** in 23 of 23 runs with loss on all links: it selects the links without loss.
The rule is statistical, so rare late or needless moves remain. Three nodes give it half the samples, and were not swept.

## Real processes

`bench degraded --on leader --rate 6000 --mirrors 8 --records 300000 --read-rate 1000 --seconds 9`, once, on 32 cores.
No transaction failed. The host was short of CPU in the first row, whose baseline is therefore useless.

| p99, ms | Before | First 2 s | Afterward |
|---|---|---|---|
| Delay of 40 ms | 2,231 | 997 | 12.1 |
| Loss | 6.7 | 85 | 7.8 |
| Suspension | 6.0 | 283 | 8.4 |
| Stalls | 5.1 | 497 | 6.0 |

## A busy leader looked slow

With 8 mirrors on one machine, leadership moved without a fault in three of four runs at 25,000 transactions a second, and in every phase that
collapsed. On separate machines such a move made the cold successor refuse 26,000 transactions. A ping waits behind the leader's tasks of a
millisecond, which is more than the margin of the moderate rule. Each ping now reports how busy the sender's core loop is, and a busy leader
stays. A task counts for at most 2 ms, so that a suspended process does not look busy. The cost: a saturated leader that also has a slow link is not replaced.
