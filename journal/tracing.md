# Tracing a transaction, and what it showed

## Problem

At full size the p99 was 47 ms, where a model of the workload allowed about 10. Earlier analyses had blamed hot keys and busy hosts
without being able to apportion the time.

## Design

| Option | Verdict |
|---|---|
| Flight Recorder events in each process, joined afterward | Rejected on paper. It needs files from every machine, and gives users no metric. |
| A flag in the request, with a trace object passed along | Rejected on paper. It touches every class of the write path, and a sampled transaction takes other branches. |
| Nodes keep recent timestamps of every batch and attempt; the mirror asks afterward | Built. It costs a node a few clock reads for each commit, and the nodes' hooks are in three classes. |

Each stage is a difference on one clock, and the network is the remainder. A collector pause of a node that has not yet read a request
therefore counts as network; the pause is reported beside it. The overhead of tracing was not timed by itself: every benchmark of this
version has it on, and 0.2.0 has none.

## Slow and failed transactions

In one trial only 81 of 1,108 slow transactions were in the sample. A listener may therefore name a latency, and the mirror then times every
transaction and decides at its end. Adding the slow ones to the sample was rejected, because it would bias the stage histogram; so was a
threshold derived from the median, which an operator could not predict. A stall makes everything slow, so at most four such traces query the nodes at a time,
and the rest have only the mirror's stages. The cost of timing every transaction was not measured.

## Result

Five 8-vCPU nodes and 60 mirrors on fifteen 8-vCPU VMs, with TLS, one million records and 6,000 transactions a second, at ee0b39f.
`bench fleet --mirrors 60 --rate 6000,6000,1000 --seconds 25 --warm-up-seconds 70`, first phase. The echo had a median of 2.2 ms and a p99 of 7.0.

| Stage, ms | Median | p99 | Mean in the slowest 1% |
|---|---|---|---|
| Lease wait | 0 | 13.5 | 23.7 |
| Network | 4.46 | 14.5 | 12.3 |
| Sync (0.56 without the product) | 0.72 | 2.49 | 1.02 |
| Leader's queue and batch | 0.53 | 1.80 | 1.00 |
| Quorum wait | 0.62 | 2.50 | 0.77 |
| Catch-up | 0 | 1.86 | 0.57 |
| Caller's wake-up | 0.21 | 0.92 | 0.47 |
| Leader's preparation | 0.03 | 1.07 | 0.44 |
| Mirror's queue | 0.10 | 1.05 | 0.35 |
| Body | 0.10 | 0.42 | 0.30 |
| Apply | 0.16 | 0.54 | 0.22 |
| Stream queue | 0.04 | 0.66 | 0.13 |
| **Latency** | 7.34 | 29.5 | 41.2 |

In the slowest 1%, collector pauses averaged 1.4 ms on the leader, 0.3 on the source and 0.2 in the mirror, and there were fewer than five page
faults in all. We had suspected the ten hand-offs; together they take about 0.4 ms at the median. Nearly every transaction of the slowest 1% is a retry
that waited for predecessors on a hot key, and each predecessor's time is mostly network.

## The echo under load

A plain echo from the coordinator to each node, median / p99 in ms:

| | Node 1 | Node 2 (leader) | Node 3 | Node 4 | Node 5 |
|---|---|---|---|---|---|
| Idle | 1.6 / 2.8 | 2.2 / 3.6 | 2.1 / 3.7 | 2.1 / 4.4 | 2.1 / 3.4 |
| Under load | 1.7 / 4.5 | 4.1 / 12.0 | 2.7 / 7.3 | 1.7 / 2.8 | 4.4 / 12.4 |
| Eight minutes later | 2.2 / 4.3 | 6.4 / 17.6 | 4.9 / 11.7 | 3.2 / 10.9 | 2.1 / 3.9 |

The leader handled 30,000 packets a second and a follower 14,000. Our first reading was that packets alone cause the delay. But nodes with
equal traffic differed by a factor of 2.5, in step with the CPU time that their hosts withheld: up to 18%. In the last line the p99 of
transactions was 3 s. Moving the leadership to node 5 brought it to 45 ms, which led to the rule for a moderately slow leader.

The earlier bound of 10 ms had assumed a round-trip p99 of 2.2 medians. Under load it is over three. `bench fleet` therefore computes the bound
from the echo of the same phase. With an echo of 2.4 / 8 ms, a first version of that model gave:

| Model | p50 | p99 |
|---|---|---|
| No cost | 5.0 | 15.1 |
| Batches 0.9 ms apart | 5.5 | 16.1 |
| Also 0.25 ms for each trip and for the sync | 6.8 | 19.7 |
| The same with 0.4 ms for each trip | 7.4 | 22.5 |
| Three trips, at 0.25 ms | 5.7 | 17.1 |

**A three-trip commit was not built.** The model gives it 13%. Each mirror would have to count sync notices against the membership, and
the nodes would send about four more packets for each transaction.
