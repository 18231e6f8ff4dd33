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
| A separate measurement of loss | Not needed. A link has two connections, and on the one without Raft traffic a lost ping waits 200 ms for its retransmission. |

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

## Simulated results

`SIMULATION_MAIN_CLASS=SlowLeaderTable bin/simulate 5 20 12`: five nodes, six mirrors, 600 transactions a second, round trips of
2 ms, 20 seeds of 12 s each. Cells are median / maximum in simulated ms, in which code takes no time. No transaction failed.

| Fault | Runs with a change | Change, ms | Slowest transaction, ms | p99 before | p99 from 2 s |
|---|---|---|---|---|---|
| Leader killed | 20 | 20.0 / 80.0 | 31.5 / 94.2 | 7.9 / 8.4 | 7.9 / 8.3 |
| Leader paused | 20 | 410.0 / 415.0 | 430.5 / 446.6 | 7.9 / 8.4 | 7.8 / 8.4 |
| Leader: OUTPUT_DELAY | 20 | 410.0 / 415.0 | 194.6 / 396.6 | 7.9 / 8.4 | 8.0 / 8.2 |
| Leader: INPUT_DELAY | 20 | 410.0 / 425.0 | 217.2 / 418.7 | 7.9 / 8.4 | 8.0 / 8.3 |
| Leader: PACKET_LOSS | 20 | 1005.0 / 2980.0 | 21.6 / 60.7 | 7.9 / 8.4 | 8.6 / 9.9 |
| Leader: NARROW_LINK | 20 | 420.0 / 430.0 | 375.3 / 421.4 | 7.9 / 8.4 | 8.0 / 8.3 |
| Leader: SUSPENSION | 20 | 600.0 / 605.0 | 58.6 / 136.3 | 7.9 / 8.4 | 8.0 / 8.3 |
| Leader: STALLS | 20 | 410.0 / 415.0 | 427.5 / 441.1 | 7.9 / 8.4 | 7.9 / 8.3 |
| Leader: SLOW_DISK | 0 |  | 10.8 / 17.4 | 7.9 / 8.4 | 8.1 / 8.4 |
| All nodes: 20 ms each way for 1.5 s | 0 |  | 180.3 / 371.5 | 7.9 / 8.4 | 7.9 / 8.2 |
| All nodes: 200 ms each way for 1.5 s | 0 |  | 1421.3 / 1544.7 | 7.9 / 8.4 | 7.8 / 8.1 |
| All nodes: 0.1% loss | 0 |  | 10.7 / 17.4 | 7.9 / 8.4 | 7.8 / 8.1 |
| All nodes: 0.5% loss | 0 |  | 11.0 / 17.4 | 7.9 / 8.4 | 7.9 / 8.4 |
| All nodes: 3.0% loss | 0 |  | 11.1 / 17.4 | 7.9 / 8.4 | 8.4 / 8.6 |

With three nodes, loss took 1,230 / 3,965 ms to detect, and 0.5% loss on all links moved the leader in one of 20 runs.
Loss is found by chance, so it can take longer than 2 s.
