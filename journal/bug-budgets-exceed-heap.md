# Legal puts of 1 MiB stopped a majority of small nodes.

A model testing limits found it. Sixty clients with eight threads each put values of 1 MiB into three nodes with the default heap of a 2 GiB machine, 512 MiB.
Two nodes exited with `OutOfMemoryError` within 7 s. Values of 1,000,000 bytes did not stop them. Puts through the etcd API did the same.

## Causes

- Each budget was a constant: 256 MiB of requests, 256 of incomplete frames, 64 of log entries, and so on. Their sum exceeded that heap.
- The budgets counted lengths. G1 gives an array of half a region or more whole regions, so a value of 1 MiB and its header take 2 MiB. The heap dump had 297 MB of objects in a full heap.
- A leader admitted every forwarded etcd write, up to 48 MiB from each other node, and each existed both encoded and parsed.

## Fix

`MemoryLimits` derives every budget from the process's heap and direct memory, and `MemoryLimitsTest` asserts their sum for every heap from 512 MiB.
Requests are charged by their footprint. A leader refuses a large forwarded write beyond the budget with `OVERLOADED`.

A smaller budget for frames would have closed connections, and so turned overload into `OUTCOME_UNKNOWN`. A frame beyond it now waits, unread, for up to 10 s.

The first version kept incomplete frames on the heap, in 34 MiB, which 16 values fill. A model testing it put values from 48 clients on links of 4 Mbit/s: 28 of 304 ended with
`OUTCOME_UNKNOWN`, and a fast client saved 107 instead of 503. A client's incomplete frame is therefore held in pooled direct buffers, which waste nothing, at the cost of one more copy.
Beyond 128 such senders on the smallest heap, frames wait as before, and not in order.

| Rejected | Why |
|---|---|
| Regions of 4 MiB | The same waste returns at 2 MiB, which is the default size of a commit. |
| Scale the limits on leases and sessions too | They are replicated, so a leader with a larger heap would decide for a smaller node. Their actual size now reduces the budget for requests instead. |
| Halve all budgets instead of counting footprints | Small requests and watchers waste nothing, and would have lost half of their room. |

## Result

| The case above, 30 s | Saved | `OVERLOADED` | `OUTCOME_UNKNOWN` | `NO_QUORUM` |
|---|---|---|---|---|
| 0.6.0's budgets | 18 | 12 | 450 | 19,134 |
| Now | 4,694 | 23,456 | 0 | 0 |

One run each, on a busy machine. No node needed a full collection afterward.

Cost: a heap below 4 GiB has smaller caches. With 512 MiB, the conflict window has 32 instead of 64 MiB, and requests have 128 instead of 256 MiB.

Not covered by the sum: the copies that a checkpoint makes of full lease and session tables, and up to 32 MiB of replaced leased versions. Both tables at their limits on a heap of 512 MiB were not tried.

Tests: `SmallHeapTest`, `MemoryLimitsTest`, `ConnectionTest.frameBeyondTheBudgetWaitsForAnotherToEnd`. `FrameAssemblerTest` expects a wait instead of an exception, and `RequestMeterTest` has twice the budget.
