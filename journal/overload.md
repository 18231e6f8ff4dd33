# Overload

## Problem

Above capacity, release 0.1.0 committed less than at capacity. Timers in a leader at 12,000 offered transactions a second showed why: granted retries waited in the
same queue as new requests, so two thirds of them arrived after their grant had expired, and conflicted again. In the worst 5 s, three retries a second were on time.

## Options

| Option | Verdict |
|---|---|
| Refuse after 20 ms of queueing, in client and leader | [Tried earlier and removed](write-path-latency.md#overload-not-solved). It also refuses bursts that the store can absorb. |
| A window of unanswered attempts in each client, entered before the body reads | Rejected on paper. Sixty windows of 64 still age reads by 150 ms, and waiters on a hot key would block unrelated transactions. |
| Granted retries overtake the queue; after 2 s of backlog, a request that has waited 100 ms gets `OVERLOADED` | Chosen. The two parts were not timed apart. |

Letting a retry overtake also cancels its grant's timer. Otherwise it could be deferred between the end of a turn and the release of that turn's queue, and never be answered.

## Result

Five nodes and 60 mirrors on separate 8-vCPU VMs, 20 s for each rate, one run. Round trips rose to 5-7 ms at these rates, so hot keys were saturated throughout.

| Offered a second | Committed | Propagation p99 (ms) | Refused reads |
|---|---|---|---|
| 20,000 | 18,720 | 34 | 0 |
| 25,000 | 20,133 | 34 | 0 |
| 30,000 | 20,012 | 30 | 0 |

## A failure that it caused

Shedding also refuses resolutions. A benchmark run on an overloaded machine ended when `resolveCommit` threw `OVERLOADED`; the client now retries it
until its timeout. That run also had several elections without a fault, while its nodes shared their vCPUs with other jobs.
