# 1,000 mirrors

## Problem

T14 asks for 1,000 mirrors at an unchanged transaction p99. This entry lists what grows with the fleet, and what was done about each.

## An idle mirror

`drivers/measure-idle-fleet` at 10a9ea1c, with 1,000 mirrors in one JVM and five nodes on four cores that builds were using too. Only the counts are reliable.

| For each mirror | Amount | Decision |
|---|---|---|
| Connections | 6: one to each voter, and the stream | Kept; see [replicas](replicas.md#connections). |
| Threads | 2, and up to 5 resolver threads for 60 s after dialing | Kept. The watchdog had 5 of 6,817 CPU samples. A shared loop would let one mirror's large batch delay another's probes. |
| Heap, and stacks | 0.3 MB, and 80 KB for each thread | Kept |
| Messages to nodes | 10 probes and 4 delay probes a second | See below |
| CPU | 1.5 ms a second in its process | The profile is flat: ticks 27%, sends 16%, receives 13%. |

## Work that multiplied

| Cause | Change | Gain by itself |
|---|---|---|
| A mirror whose probe was overdue sent a round of delay probes to all followers every 100 ms. While the leader stalls, none is answered, and all come due when commits resume. | No round starts within 1 s of one that nobody has answered. | 4 instead of 8 probes from each mirror in the first 370 ms, and 4 instead of about 40 in a second (`SlowFollowerTest`; the last figure is computed). |
| Each report of a barrier made the core loop scan all permit holders. | Only the report of the slowest holder does. | With 512 holders 71-128 µs instead of 1,259-1,532 for each barrier, and with 250, 40-84 instead of 293-391 (`drivers/java/PermitScan.java`, three alternating runs). |
| `status` printed a line for each mirror. | Above 100, it prints counts and the 20 worst. | |

## T14 on 32 cores: missed

`drivers/measure-wide-fleet fleet --warm-up-seconds 40 --seconds 15`: 20 full mirrors, 980 partial ones in ten JVMs, a million records and 6,000 txn/s. The target is a p99 of 20 ms.
There is one run of each variant, on nodes without an AOT cache. All but the first have the longer coalescing that is described below. Messages were counted by a temporary patch, on two voters.

| Variant | p50, ms | p99, ms | Failed | Refused reads | Leader changes | Millicores of a partial mirror | Idle CPU | Delay probes a second on a follower | New streams a second on it |
|---|---|---|---|---|---|---|---|---|---|
| Today's code | 24 | 6,874 | 637 | 0 | 0 | 8.7 | 12% | 2,200 | 38-52 |
| Longer coalescing | 69 | Infinite | 3,189 | 0 | 3 | 8.3 | 10% | 3,800 | 33-42 |
| `--replicas 2` | 32 | Infinite | 2,642 | 0 | 1 | 7.9 | 7% | 3,200 | 33-41 |
| `failover`, killing the leader | 28 | 4,664 | 25 | 0 | 1 | 9.2 | 9% | 3,400 | 23 |

The bound was 5 to 7 ms. After the leader's loss, commits resumed in 1.0 s and no read was refused, so that half of T14 holds in this run.

The machine is saturated: the full mirrors take 10 cores with their load generators, the partial ones 8.5, and the nodes 9. A partial mirror takes six times as much as an idle one. It was not profiled under this load,
and its JVM may still have been compiling.

Saturation then adds load. Noise puts the mirrors in doubt about their source, so a follower answers two to four times the routine 1,000 delay probes a second, and about a sixth of its mirrors
move each second, each with a new connection. With two replicas, the voters still had about half of the mirrors, presumably because the replicas looked slow. So that run does not show what moving mirrors off the voters gains.

The next step is a budget on both: a client that has just moved, or whose rounds find nobody slow, should wait longer before the next. It must still pass `SlowFollowerTest`. Then measure on separate machines.

## Longer coalescing: removed

A node coalesces every subscriber's batches for 0.33 ms times the number of subscribers, up to 12 ms. With 250 on a node, that seemed too long for the few
that commit, and too short for the rest, each of which is woken up to 80 times a second. Commit 96769c4e counted only the committing subscribers for their interval, and let the others' grow to 50 ms.

We expected to save three cores. The one pair above shows 0.4 cores less in the partial mirrors and about 1 in the nodes, and a worse latency. One saturated pair compares little, but the change
delays propagation for certain, so it was removed.
