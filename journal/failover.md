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

Another program disturbed the first pair of kills. A new leader still loads about 45 classes, of Raft's leader role and of the
reply path; the election took 116 ms in the last run. Warming those up would need a second cluster inside the process.
