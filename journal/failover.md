# Where a failover spends its time

## Problem

Commits resumed 484 ms after a kill, 622 ms at worst, and 1,104 ms after a cut-off. The core alone needs 56 and 506 ms of
simulated time ([consensus.md](consensus.md)).

All figures below are from five nodes, two mirrors and 100,000 records on four saturated cores of a shared machine:
`bench failover --mirrors 2 --records 100000 --read-rate 10000 --seconds 6 --warm-up-seconds 15`.

## Breakdown

Pausing the leader four times in one run, at 1,500 transactions a second, elects nodes 1 and 2 twice each. That separates the
protocol from the JVM. The middle rows are from the nodes' logs, and the last is the remainder.

| Part, ms | First term on that node | Second term |
|---|---|---|
| Detection: the timeout and the campaign delay, by configuration | 460, 490 | 460, 490 |
| Pre-vote, vote and first request | 25, 32 | 11, 10 |
| First entry committed, pipeline open | 34, 53 | 4, 6 |
| Resolutions and the backlog, until a new transaction commits | 144, 361 | 1, 40 |
| Total | 663, 936 | 476, 546 |

Clients learn of the leader by a push on an open connection, and the second column shows that this and the resolutions cost
little. The loss is the first execution of the commit pipeline: class loading, lambda linkage and the interpreter.

## Options

| Option | Verdict |
|---|---|
| 2,000 synthetic requests on a private engine at each start | Chosen. They run in the background, and took 1.9 s in a fresh test JVM. |
| An AOT cache | Not tried. It needs a training run for each installation, and holds no compiled code. |
| A shorter election timeout | Not needed for 1 s, and an overloaded machine already shows silences of that length. No timeout has changed. |
| The lost leader takes no place in the campaign order | Kept. It removes the 30 ms between 460 and 490 above; too small to measure by itself here. |

| Resumption in alternate runs, ms | Before | After |
|---|---|---|
| Killed, 1,500 a second, both changes | 714 / 688 / 557 | 648 / 423 / 299 |
| Cut off, 1,000 a second, the warm-up alone | 790 / 856 / 781 | 586 / 616 / 586 |

The machine had other load during the first pair of kills. A new leader still loads about 45 classes, of Raft's leader role and of the
reply path; the election took 116 ms in the last run. Warming those up would need a second cluster inside the process.

## The remaining cold code

In the [simulation](slow-leader.md), the slowest transaction takes 31 ms after a kill and 431 ms after a pause, so no tick or redial
adds much. A log of class loading showed what does. Two changes were not timed by themselves:

- Clients confirmed a new term by opening a view on every node, which loaded about 15 classes there. They now use the delay probe.
- `ElectionWarmUp` runs the candidate and leader roles in memory.

The third extends the write path's warm-up from 2,000 to 40,000 requests, paced and with lease retries.
`bench failover --rate 25000 --mirrors 8 --records 300000 --read-rate 1000 --warm-up-seconds 20 --seconds 9` ran alternately on 32 cores.
The first of three pairs is omitted: its host was short of CPU, one run timed out, and the other was overloaded before the fault.

| | 2,000 requests | 40,000 requests |
|---|---|---|
| Killed: resumption, ms | 185, 184 | 209, 155 |
| Killed: refused as overloaded | 30,598, 35,714 | 0, 17,799 |
| Paused: resumption, ms | 529, 497 | 522, 495 |
| Paused: refused as overloaded | 28,186, 16,937 | 25,530, 14,397 |

So the backlog at this rate still causes 2 to 3 s of refusals, as does `--burst` at 6,000 a second (22,115). Which limit refuses
them has not been traced. The client loops and the reply path are still cold.

## At fleet scale

The single runs behind the [verdicts](targets.md) on T6:

| Version | Case | Commit | Runs or phases |
|---|---|---|---|
| 0.1.0 | T6, resumption (ms) | 2e3ceee | Killed 484 / 622 / 311; paused 844 / 685 / 767; cut off 1,104 / 1,188 / 1,008 |
| 0.1.0 | T6, rolling restart, longest gap (ms) | 2e3ceee | 206 / 1,707 / 196. The second run committed only 4,844 a second. |
| 0.2.0 | T6, resumption (ms) | 547f780 | Killed 275 / 409 / 362; paused 657 / 615 / 576; cut off 804 / 637 / 623 |
| 0.2.0 | T6, follower killed, p99 before and during | 547f780 | 11.6 and 6.5 / 14.7 and 15.7 / 27.0 and 12.7 |
| 0.2.0 | T6, power loss at 25,000, longest gap (ms) | 926eec4, 547f780 | 596 / 648. The first had 60 mirrors on 15 VMs, and [three elections without a fault](garbage-collector.md#pretouching-was-a-mistake) in its warm-up. |

Version 0.3.0 ran at 0fc571da on separate machines, with 60 mirrors, 1 million records, 6,000 transactions a second.

| Leader | Longest gap between commits (ms) |
|---|---|
| Killed | 118, and twice below 100 |
| Paused | 470, 426, 448 |
| Cut off | 363, 363 |

No mirror reloaded or refused a read. The p99 took 2 to 6 s to recover. After one cut-off the hot keys stayed saturated for about 20 s, and 8,646
transactions got `OVERLOADED`. The cause is not established. A new leader's compiler takes up to three cores for 2 s, so we tried
`-XX:PerMethodTrapLimit=0` against deoptimization. Recovery took 3 and 3 s with it, and 3 and 7 s without: no clear gain.

## The warm-up was being discarded

Transferring the leadership through all five nodes twice, at 12,000 transactions a second, showed that the move itself is free. A node's first term
had a p99 of 161 to 511 ms for up to four seconds, and its second 30 to 72. A recording of one new leader listed the same methods that the warm-up
had compiled being compiled again, with almost no deoptimization event.

We guessed at a class of the leader's own, and then at the flushing of cold code. `-Xlog:dependencies=debug` gave three causes, all classes whose first use
breaks an assumption about the class hierarchy:

| Class | First used by | Discards |
|---|---|---|
| `ConfinedSession` | A checkpoint or a trace | All code that reads off-heap memory or the clock |
| `HeapMemorySegmentImpl.OfByte` | About 20 s into the first load | The same |
| The second `ReplyReceiver` | The first real commit | The commit handler |

The warm-up now loads the first two and links every class of the four server jars before it starts. Five nodes and ten machines of six mirrors, 8 vCPUs each,
`bench degraded --faults external --mirrors 60 --records 500000 --read-rate 15000 --rate 12000`, with `transfer-leadership` every 6 to 10 s. One run for each row, on the
same machines. Cells are the worst second's p99 in ms after each node's first election; a healthy second has 20 to 30.

| Variant | Worst second |
|---|---|
| Before | 511, 300, 372, 161 |
| Linking the jars, and no type speculation | 611, 1,620, 322, 346 |
| Also `ConfinedSession`; for the last two, no flushing of cold code | 279, 816, 253, 133 |
| Both JDK classes, without linking the jars (the other nodes of the next row's run) | 218, 75 |
| Both JDK classes and the jars | 54, 57 |
| **The same with the default trap limits**, in a later run | 1,723, 694, 510, 96 |

**The gain needs the trap limits of 0, which were [reverted](synchronized-stalls.md#keeping-untaken-branches-in-nodes-adopted-then-reverted).** Loading the classes has no measured gain without them.
Flushing was not a cause. `-XX:-UseTypeSpeculation` removed 13 of the 19 deoptimizations in a new leader's first 1.5 s, and was not timed by itself.
A warm-up on a private cluster with real sockets was rejected on paper: it needs ports, files and a second log in every node's process.
