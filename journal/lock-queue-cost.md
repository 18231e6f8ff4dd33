# The cost of a turn in a long lock queue

## Problem

On separate machines, the leader's core loop saturated at 40,000 requests a second once hot keys had queues of hundreds. A turn there outlasts 10 ms. The end of each such retry lock
listed all waiters of its queues, to find those that it had [delayed](slow-lease-holders.md). So a longer queue made each turn slower, which lengthened the queue.

`time-leader-cost` with `-DdelayMillis=20` reproduces such queues. With 6,000 in flight on one node, the end of a lock took 10.9% of the loop.

## Decision

A lock delays only a contender whose own lock would be shorter. Each queue keeps a lower bound on those times, and passes over its waiters only for a lock that outlasted the bound. That pass renews the bound.
The cooldowns are the same as before. A second heap, ordered by that time, was not built: it would cost every waiter, for the rare queue whose holders are slow turn after turn.

## Result

`time-leader-cost CLASS_PATH 10000 40000 -DdelayMillis=20 -DwarmUpCount=400000`, with 35% of conflicts, in three [simultaneous pairs](core-loop-profile.md#problem):

| | Before | After |
|---|---|---|
| Core loop, µs | 16.4, 14.2, 13.9 | 14.9, 12.7, 12.9 |
| Its allocation, bytes | 3,574, 3,519, 3,555 | 3,196, 3,202, 3,232 |
| Committed a second | 30,594, 32,526, 32,554 | 32,978, 35,583, 34,584 |

The hot keys bound this rate, so the loop is half idle, and its fixed costs weigh more. No other work in that profile grows linearly with a queue: the heaps of waiters, timers and grants take about 3% together.
This change was not timed on separate machines.
