# Slow followers

## Problem

A mirror left its source only when that was silent or 0.8 s behind. With one follower's packets delayed by 40 ms, its mirrors
held hot keys for 40 ms a retry, and the p99 of the whole fleet rose to 3 s and stayed there.

## Options

| Option | Verdict |
|---|---|
| Always stream from two followers | Not built: it needs no detection, but doubles the packets and bytes of every mirror. |
| The leader scores followers by their acknowledgements and tells clients | Not built: it cannot see the link between a follower and a mirror. |
| Compare the source's regular probe with a probe of another node | Not built: the first queues behind the stream, so a mirror with a narrow link would blame every source in turn. |
| Switching: simultaneous probes on two idle connections, summed as log ratios (`DelayMonitor`, `DelayScore`) | Kept |
| Hedging: fetch overdue batches from a second node (`StreamHedger`) | Kept |

## Each mechanism alone

Switching was disabled by returning from `DelayMonitor.onTick`, and hedging by returning from `StreamHedger.scheduleFetch`.

`bench degraded --mirrors 8 --records 50000 --read-rate 2000 --rate 3000 --seconds 10 --warm-up-seconds 20 --faults delay,delay,stalls --on follower`
at 03dc8fd, on an otherwise idle 32-core machine. Six runs alternated between "hedging, neither, neither" and "switching, both, both",
so the single mechanisms ran on less compiled code. Cells are the p99 in ms of the three runs.

| Fault | Mechanisms | Before | First 2 s | Afterward |
|---|---|---|---|---|
| 40 ms of delay | Neither | 7.3, 5.7, 5.6 | 3,597, 4,551, 2,835 | 3,207, 2,898, 3,003, with refusals |
| | Hedging | 9.2, 7.0, 7.1 | 21, 17, 18 | 23, 21, 20 |
| | Switching | 8.2, 7.8, 8.5 | 134, 158, 242 | 7.4, 6.9, 7.2 |
| | Both | 6.5, 6.4, 6.3 | 8.0, 8.0, 8.7 | 6.9, 6.2, 6.1 |
| Stalls | Neither | 8.0, 5.6, 5.9 | 391, 387, 396 | 391, 391, 388 |
| | Both | 5.9, 5.5, 5.6 | 8.0, 6.9, 7.8 | 5.8, 5.5, 5.2 |

Hedging alone settles at three times the healthy p99, because its delay follows the median, which the hedged commits raise.
Switching alone restores the p99, but only after up to a second at the full delay, and does nothing for a single stall. The cost in
healthy seconds is within the noise: p50 was 1.90-2.28 ms with neither and 1.89-2.22 ms with both. Over the phase with stalls, the
library used 0.146-0.165 of a core with neither and 0.150-0.157 with both.

`SIMULATION_MAIN_CLASS=SlowFollowerTable bin/simulate 5 12 2000` at 51f180d ("neither" at 52a8906). The healthy p99 was 8.1-9.0 ms.
Cells are the p99 of the first 2 s / afterward, each the worst of three seeds. Delays are drawn from 20-200 ms and differ between columns.

| Fault | Neither | Hedging | Switching | Both |
|---|---|---|---|---|
| Output delay | 494 / 1,163 | 17 / 29 | 188 / 8.9 | 15 / 8.8 |
| Input delay | 204 / 453 | 17 / 30 | 156 / 8.9 | 15 / 8.9 |
| 3% loss | 10.1 / 9.5 | 9.6 / 9.8 | 9.7 / 9.6 | 9.6 / 9.5 |
| Narrow link | 966 / 9.0 | 16 / 9.1 | 709 / 8.7 | 15 / 9.0 |
| Suspension | 49 / 49 | 16 / 25 | 47 / 8.7 | 16 / 8.9 |
| Stalls | 412 / 420 | 16 / 17 | 424 / 8.5 | 15 / 8.6 |
| Slow disk | 8.7 / 8.9 | 9.1 / 9.0 | 8.9 / 8.5 | 8.5 / 8.5 |

The last column returns to the healthy p99 while the follower is still slow, so it does not slow the others through the leader or
the sync notices. With three nodes, where the healthy follower must wait for the leader's commit index instead of a notice, the p99
afterward was 7.6-8.2 ms against 7.8-8.1 before, and 8.8-9.7 under loss. The simulation has no congestion window and few subscribers, so it understates loss.

## Wrong guesses

- The first version compared a node only with the next one in the client's order. With both slow, the client stayed. Routine rounds now rotate.
- It started a round after any fetch whose wait had ended, and after any probe above twice the median. At a load average of 85 that
  was 6 rounds a second for each mirror. A fetch now counts only if the source still lacks the previous one.
- Ratios below 1.5, after adding the noise term, counted as zero. Followers on hosts with CPU steal had 2 to 2.5 times the round trip
  of the others, which is inside that zone. The constant decay is the only tolerance now.
- The sum cannot see 3% loss: one late probe in 33 adds 2.75 while the others remove 8. `OutlierCount` handles that, slowly. Detecting it
  within 2 s would take about 100 rounds a second.
- A move used to close the old stream before subscribing, and forgot which commits the mirror was waiting for, so that the new source coalesced them.

Hedges are not free on a starved machine: at that load average there was a fetch for 5-25% of the transactions, and fewer than half of the fetches ended a wait.

## Three causes that other seeds showed

An unrelated change of the random draws made `SlowFollowerTest` fail. Its cases then ran on seeds 0 to 23:

| Case | Failed seeds | Change |
|---|---|---|
| Mirrors return within 20 s | 4 | Recovery took about 18 s by design. Slow nodes are now probed every 400 ms instead of 500. |
| Suspended mirrors keep their source | 1 | A pause between the two answers counted against the second node. Such a round is dropped. |
| Mirrors on 125 KB/s keep their source | 3 | Hedged fetches added 47 to 77 KB/s to a stream of 87. A slow fetch now delays the next. |

With the three changes, none of the 72 runs failed.

## Hedging over 60 seeds

In `SIMULATION_MAIN_CLASS=SeedSweep bin/simulate SlowFollowerTest '.*' 1 60`, the p99 while hedging exceeded its limit in 11 of 300
runs, and no other case failed. A fetch counted as slow above half the median commit, which is one mean round trip, so healthy fetches
delayed the next one. With the whole median as the threshold, 1 of 300 fails: with `OUTPUT_DELAY` and seed 57, eight transactions
that start within 16 ms take about 30 ms each, without a conflict. The cause is unknown. A failed fetch no longer delays the next.
