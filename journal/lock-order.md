# The order of retry locks, and shared ones

## Problem

The slowest transactions of a burst wait for retry locks. Two ideas promised fewer or fuller turns on a hot key: retries that only read it could share a lock,
and a key need not stay idle while its first waiter waits for a second key.

## Model

`LockOrderModel` (the server's test sources) has the row conflicts of the `fleet` workload at 24,000 transactions a second, with a fixed mean latency and no CPU cost.
It leaves out index entries. In a dump of a real leader's 30 longest queues during a collapse, all were on device and route rows. It is a model with one seed, not a measurement.

```sh
java server/src/test/java/io/revmirror/server/commit/LockOrderModel.java
```

Cells are the p99 and the maximum in ms.

| Policy | Latency 5 ms | 10 | 13 | 16 | 20 |
|---|---|---|---|---|---|
| Today: the first waiter of the longest queue requests all its keys | 11, 29 | 33, 99 | 57, 191 | 116, 334 | 807, 1,738 |
| A key that is only read is never locked, which bounds any shared lock | 11, 29 | 32, 83 | 56, 165 | 113, 367 | 831, 1,450 |
| Any waiter whose keys are free goes | 11, 30 | 32, 115 | 56, 214 | 108, 644 | 543, 3,768 |
| The same, but none overtakes a waiter that is the oldest on all its keys | 11, 30 | 33, 86 | 57, 194 | 112, 268 | 546, 1,441 |

## Decision

Neither is built. Shared locks gain at most 3%: every transaction writes its device, and five of six their route. Ordering a batch's readers before its writers
reaches only those of that sixth that arrive within the same millisecond, so it was not modelled.

I had expected convoys to cost a quarter of a key's capacity. Few transactions have two hot keys, so a better order gains 7% or less below the cliff, and a third on it.
**The latency decides:** 16 instead of 20 ms gains seven times, and 10 instead of 16 another three and a half. So the work went into [the window](burst-admission.md), which sets that latency under overload.
