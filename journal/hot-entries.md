# Hot entries

## Problem

Read-modify-writes on one index entry can commit at most once for each latency L, because each must read what the
previous one wrote. With immediate retries every waiting transaction conflicts with every commit. The baseline's
60-mirror run showed the result: 7 to 9 attempts a commit, and retries that took the CPU from everything else.

## Options

| Policy | Commit |
|---|---|
| Retry as soon as the mirror has the conflicting revision | ad2439c |
| Full-jitter exponential back-off, with a bound from 2 ms to 1 s | f9c1c05, removed by the next commit |
| The leader grants retries in FIFO order and defers other writes meanwhile | 54cec81 |
| The same, with turns on several entries and an early stream demand | Measured at 1772532 |

The first comparison used `bench hot` on a shared machine, where the same code gave from 18 to 391 commits a second
depending on other load. Those figures were discarded. The table comes from the production server and client in the deterministic
simulator, through a driver that was not kept: 5 nodes, 60 mirrors, a 1.4 ms round trip, a 0.4 ms sync, 10 µs for each event-loop task on average,
200 unrelated transactions a second, and 8 measured seconds after 3. L was 4.1 ms, so the limit is about 244 a second.
These are simulated times, without the cost of running a transaction's body.

Each cell is commits a second (the range of three seeds), then the median attempts of a committed transaction.

| Offered a second | Immediate | Back-off | Grants | Grants at 1772532 |
|---|---|---|---|---|
| 75 | 74-77, 1.6 | 72-77, 1.7 | 70-75, 1.5 | 72-78, 1.5 |
| 250 | 190-239, 95 | 178-182, 4.8 | 212-213, 2.0 | 242-247, 2.0 |
| 2,500 | 11-12, 30 | 204-208, 7.1 | 213, 2.0 | 247-248, 2.0 |
| 500, one mirror 20 ms away | 47-48, 115 | 202, 5.6 | 197-200, 2.0 | 228-232, 2.0 |
| 500, and 1,000 blind writes | 3, 174 | 9-11, 6.0 | 215, 2.0 | 247-248, 2.0 |
| 500, a new entry each second | 375-387, 167 | 493-507, 9.0 | 468-469, 2.0 | 483-494, 2.0 |
| 2,000 over eight entries | 117-126, 9.2 | 1,416-1,423, 5.2 | 1,622-1,624, 2.0 | 1,816-1,820, 2.0 |
| 500, one mirror never retries | 49-50, 121 | 201-203, 5.6 | 207-210, 2.0 | 240-243, 2.0 |

| | Immediate | Back-off | Grants | Grants at 1772532 |
|---|---|---|---|---|
| Unrelated p99 at 2,500 (4.3 ms without contention) | 269-323 ms | 5.6-5.7 ms | 4.6-4.8 ms | 4.5-4.8 ms |
| Attempts a commit at 2,500, failed transactions included | 8,100-8,700 | 245-250 | 12.6-12.8 | 11.0-11.2 |
| p50 and p99 of committed transactions at 2,500 | 0.7 s, 6.1 s | 20 ms, 8.0 s | 1.2 s, 1.2 s | 1.0 s, 1.0 s |
| The distant mirror's commits over the mean | 0 | 0 | 0.8-1.1 | 0.7-0.9 |
| p99 at 75 | 14-19 ms | 35-56 ms | 15-16 ms | 12-14 ms |

## Decision

Grants. Back-off keeps its throughput better than expected, but only by letting newcomers win: the distant mirror never
commits, and a stream of blind writes shuts out nearly every reader. Only the leader can stop either, by holding other writes back.

Grants have two costs. Under overload every admitted transaction waits about a second, where back-off serves a lucky few quickly. And a blind write
to a hot entry waits for up to one turn. A shorter queue would lower that second, but would refuse a burst of a few hundred increments that the store can absorb.

T9's bound of 2.5 attempts can only apply to transactions that commit. At ten times the limit, nine in ten must be refused, and each has made one attempt.

A grant's token is the leader's time when it was sent. A retry that arrives after its grant expired therefore still
shows how long that client needs, without any state for expired grants, and its next grant is long enough.
