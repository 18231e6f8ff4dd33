# One window for each client

## Problem

Version 0.3.0 had a load shedder, a transit counter, two send windows and a cap on pending calls in the client, and two modes for a standing
queue in the leader. They refused work after its body had run, and took each other's refusals for overload. A conflict-free job on 300 to 2,000 threads
made an idle cluster refuse up to 54% of that mirror's other transactions, and a burst on one key made it refuse thousands on other keys.

## The size of the window

The aim is to bound the age of reads, wherever the queue is: the client's loop, the socket, the leader, replication or the mirror's apply.
All but the last option were rejected on paper.

| Option | Verdict |
|---|---|
| A fixed size | 256 for each of 60 clients is 300 ms of queue at 50,000 a second. A size that suits the fleet starves one distant client. |
| The client adapts it to its own latency, as TCP Vegas does | Its baseline either rises with the standing queue, or lags a real change of distance. That is again a controller that reads its own effect. |
| The leader advertises a rate | Needs no notice for hot keys, but does not see a queue in the client or the mirror. |
| The leader adapts it to its own queue | The same blindness, and on one machine the mirrors are the bottleneck. |
| The leader divides a fixed total among the busy clients | Chosen. It measures no delay, so it cannot oscillate. |

A client is busy from 8 transactions on, which an ordinary mirror at 100 a second never has. So healthy traffic causes one message a second.
The total of 2,048 caps a fleet whose clients are all 100 ms away at about 20,000 transactions a second. It was [later halved](peak-rate.md#the-servers-options-and-the-total-window).

Three kinds of transaction must not keep a slot:

- One that waits for a hot key. The leader tells a busy client so. Inferring it from later replies, as the transit counter did, fails once every slot waits.
- A slow or blocked body, whose slot is released after a tick and counted again when it sends.
- A large request. 48 bulk commits would fill a window of 32, so these count against 4 MiB in a second instance of the same class. One that
  does not fit is dropped, and its body runs again once it does.

The expected wait is the queue's length over the rate of admissions since its head arrived. It is not evaluated in the first eighth of the
timeout, because during a failover that rate is zero.

## Measurements

Five nodes and ten machines of six mirrors, each with 8 vCPUs, TLS, unselected hosts. `bench fleet --mirrors 60 --records 500000 --read-rate 15000
--rate 12000,18000,25000,50000,100000 --warm-up-seconds 45 --seconds 12`, once for each version, one after the other.

| Offered | 0.3.0: commits a second, p99 in ms, attempts | With the window |
|---|---|---|
| 12,000 | 11,986, 28, 1.15 | 12,099, 2,090, 1.27 |
| 18,000 | 17,980, 33, 1.16 | 18,045, 67, 1.20 |
| 25,000 | 25,089, 76, 1.20 | 25,038, 62, 1.20 |
| 50,000 | 26,538, failed, 2.3 | 43,368, failed, 1.4 |
| 100,000 | 16,378, failed, 6.6 | 48,159, failed, 1.3 |

Goodput now rises with the offered load, where it fell by 38%. The first rows compare little: the echo's p99 was 11 to 14 ms in the first run and 18 to 20 in the
second, in whose warm-up the leadership moved. The new leader compiled for 5 s, and its hot keys took 8 s to drain. An earlier run at 25,000 under another leader
had a median of 48 ms and refused 5%.

On 8 cores, the thread-pool job ran 16,000 to 28,000 transactions a second with no refusal. Beside a burst of 2,000 on one key, none of 36,000 others failed.

## Rules that were switched off

[`commit-path-variants.patch`](patches/commit-path-variants.patch) switches all processes every 6 s by the wall clock. Same machines, 6,000 a second, 16 seconds for each.

| Variant | Median, ms | p99 of a second: median, worst | Decision |
|---|---|---|---|
| As is | 9.8 | 34.7, 45 | |
| Leases three times as long | 10.1 | 40.4, 193 | Not adopted |
| Every reply sent at once | 10.3 | 37.5, 56 | Lazy replies stay: a small gain, and fewer packets at the leader |
| No limit on slow holders | 10.1 | 36.4, 47 | Costs nothing when healthy; it [protects against slow mirrors](slow-lease-holders.md) |

At 25,000 all four had failures, and queues carried over between the slots.

## A burst on a saturated machine: not solved

`bench failover --mirrors 40 --records 500000 --burst --warm-up-seconds 40 --seconds 21` on 32 cores, alternated. About 198,000 transactions are offered.

| | 0.3.0 | With the window |
|---|---|---|
| Failed transactions | 103,738; 94,127; 86,031 | 85,654; 78,148; 68,362 |
| Refused reads | 19,316; 0; 15,530 | 0; 0; 0 |
| Seconds with failures | 11, 9, 8 | 14, 13, 12 |

Mirrors stay fresh and fewer transactions fail, but the queue makes the episode longer. The machine is full before the burst, which then pushes 40 compilers past
their thresholds at once: with few reads the mirrors' compilers and collectors still averaged 9 cores. Counters on the leader of a run with 24 mirrors showed 7,000 to 19,000 commits a
second in the backlog, and two thirds of the refusals from the window, whose wait had passed a quarter of the timeout. The rest came from hot keys: at a
latency of 15 to 20 ms, a key with 50 transactions a second never drains.
