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

## The first runs of T14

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

## Longer coalescing for all readers: removed

A node coalesces every subscriber's batches for 0.33 ms times the number of subscribers, up to 12 ms. Commit 96769c4e counted only the committing subscribers for their interval, and let the others' grow to 50 ms.
We expected to save three cores. The one pair above shows 0.4 cores less in the partial mirrors and about 1 in the nodes, and a worse latency, so it was removed. That pair misled: probes and moves took what the deliveries gave up.

## The bound

A partial mirror's cost is its wake-ups. Each finds cold caches, so the profile is flat: 44 µs on a lightly loaded machine, 80 to 100 µs on a full one, and about 400 µs in a JVM of its own on a contended host. The kernel has 30% of that.

| Each second, for a busy keyspace | Needed | Before | Now |
|---|---|---|---|
| Timers that send a probe | 10 | 10 | 10 |
| Other ticks | 0 | 10 | 10 |
| Probe replies, which bring the pending changes | 10 | 10 | 10 |
| Other deliveries, for a propagation of 50 ms | 10 | Up to 80 | 10 |
| Timers and replies of delay probes | 0 | Up to 6 for each of 1 to 10 rounds | Up to 5 for one round |
| The watchdog thread | 0 | 4 | 4 |
| Measured on the loop, with preemptions | | 108 | 47 to 63 |

The 30 needed wake-ups take 60 system calls in the mirror and 30 on its node. At the measured kernel time of 13 µs for each wake-up, plus 1.1 ms for applying and freeing the rows, the bound is about 1.5 millicores.

## Changes

They were timed together, so the gains by themselves are counts from the simulation and shares of profiles.

| Cause | Change | Gain by itself |
|---|---|---|
| Under lasting noise a client was always in doubt, so it sent ten rounds of delay probes a second and kept moving. | Token buckets for extra rounds and for moves | At most 1.5 rounds a second and one move in 30 s. |
| After a stall, 1,000 mirrors spent those reserves at once: up to 192,000 probes. | Each extra round needs a commit or a fresh read since the last. | A mirror that only reads stays at one round a second, and needs up to 7 s instead of 2 to leave a slow node. |
| A busy keyspace woke its mirror 80 times a second, or 265 times on a node with few subscribers. | A partial mirror that does not commit coalesces for 50 ms after each change. Full mirrors are unchanged. | 18 to 30 deliveries a second instead of 193 (`PartialMirrorSyncTest`). A change after a quiet 50 ms is not delayed. |
| Each batch of 32 KiB ended the coalescing of every subscriber. | Not that of a partial mirror whose own share is small, until 512 KiB of log have passed. Beyond 1 MiB, each subscriber would decode and slice the batches by itself. | Not timed |
| The tick listed and sorted the links with streams. | One cached list; a source is reconsidered once for each round. | 7.3% of a partial mirror's profile before; `ClusterConnections` has 2.5% of a smaller total now. |
| Every client dialed a stopped node 2.5 times a second. | Every 1.6 s, while it has the leader and two other nodes | The dials were about 30% of an idle mirror's CPU time, without the compilers; there are a quarter as many (`RedialTest`). |

At first a client's initial 16 rounds needed commits too. They then overlapped the start of the noise in `SlowFollowerTest`, and 7 of 30 seeds moved a mirror. A round that straddles that start gives one node a clean sample more than
the others, which makes them slow for one round. The weakness remains, but it needs a round in flight at that moment.

Rejected: [running two ticks in one wake-up](patches/quiet-ticks.patch) while a client is quiet. In two JVMs side by side, with 100 partial mirrors each, the loop woke 36 times a second instead of 46, and took 3.4-3.7 millicores instead of 3.8-4.0.
That is half a core for 1,000 mirrors, and a dozen timeouts count ticks.
Sharing the watchdog thread saves nothing in a process with one mirror.

## T14 on 32 cores

`drivers/measure-wide-fleet fleet --warm-up-seconds 40 --seconds 15 --rate 6000,6000,6000`, with AOT caches. Each row is one run or phase.

| Code | Seconds of load | p50, ms | p99, ms | Leader changes | Millicores of a partial mirror |
|---|---|---|---|---|---|
| 591d0463 | 40-55 | 19.8 | 5,809; 347 failed | 0 | 8.4 |
| The budgets, the coalescing and the tick | 40-55 | 9.4 | 3,334 | 1 | |
| | About 60-75 | 3.4 | 60 | 0 | |
| | About 80-95 | 3.0 | 10.0 | 0 | 5.2 |
| The same, `failover`; the p99 of each second before the kill was 9-22 ms | 40-55 | 11.3 | 2,777; 4 failed | 1 | 8.1 |

The host withheld 102 s over these three runs. No read was refused. The three other changes were prompted by the last row, in which a partial mirror took half as much again.

So T14 is met in one phase, after 80 s of load, and missed in the others. The machine had about four idle cores after 40 s. In the slow phases the slowest transactions waited for the retry locks of hot keys.

With all changes, at c1571bf5, the host withheld 10 of the 32 cores, so that run compares nothing. All three phases failed over 1% of their transactions, and the first refused 34,369 reads and changed its leader twice. No answer was wrong.
The loop of a partial mirror woke 46 times a second in that overload. The leader's loss was not repeated.

What remains: a partial mirror takes 5.2 millicores against a bound of 1.5. The difference is the misses of cold code in Netty, the ticks and the engine, of which no method has a large share.
