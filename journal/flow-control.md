# Flow control by cost

## Problem

Version 0.2.0 weighed a request by its bytes. A delete of 100 wide rows, an increment of a 1 MB row or an etcd `DeleteRange` is a small
request, so it ran on the consensus thread, unpaced. Large requests filled their connection until the leader stopped reading it.

This replaces the mechanisms of [bulk-pacing.md](bulk-pacing.md) and [overload.md](overload.md): two admission queues with their own byte limits,
the overload detector, the bulk pacer and window, the backfill's credit, the preparation worker and the limit on deferred bytes.

[heavy-clients.md](heavy-clients.md) repeats the measurements below on separate machines. [client-window.md](client-window.md) and
[background-rate.md](background-rate.md) have since replaced the load shedder and the pause.

## Where expensive work runs

All but the last option were rejected on paper.

| Option | Verdict |
|---|---|
| Slices of 1 ms on the consensus thread | No elections, but cheap commits wait for the whole request, even one that is then rejected. |
| Prepare on a published view, redo on the consensus thread if outdated (0.2.0) | The second increment of a large row is always outdated. |
| Redo only the outdated keys | Does not cover etcd transactions, unique checks or backfill steps. |
| Evaluate on a snapshot of the pending state; if outdated, lock what was read and repeat | Chosen. The same code runs on either thread. |

The worker also sorts and hashes the result (`ChangeLayer`). Otherwise the first cheap transaction to read an index would sort a whole bulk commit.
An etcd response contains revisions, so it is shifted by the number of commits that overtook it.

Costs are counted, because a timed cost charges a garbage collection to whichever client was running. The exception is the decision of
an expensive request, which is charged the shorter of its client's last two times.

## Expensive requests

`bench heavy --mirrors 2 --records 100000 --read-rate 1000 --rate 2000 --seconds 4 --threads 16 --cases ...`, once for each version, on a shared machine at a
load average of 20 to 50. Only the counts compare: 0.2.0's control already had a p99 above a second.

| Case | Other clients' failed transactions: 0.2.0 | Now |
|---|---|---|
| `large_increment` | 21 | 0 |
| `large_arrays` | 544 | 0 |
| `etcd_delete_range` (now with 64 threads and 3 mirrors) | 3,579 | 0 |
| `wide_delete` | 5,709, with 8 elections and 204 refused reads | 0 |

With 64 threads, the first 21 cases caused no election, failed transaction or refused read. **T12's p99 ratio is not established.** With 16 threads it was 1.5 to 6.8, and
above 2 in six of ten cases.

Three runs with 256 threads and 4,000 to 6,000 transactions a second did have failed transactions, refused reads and leader changes, most of all in `many_ranges` and `etcd_comparisons`.
They are inconclusive: the load average was about 100, and in two of them the control failed too. In the one whose logs were read, no step of the consensus thread took over 22 ms of CPU
after start-up, and the leader changes were transfers away from a slow node.

A temporary timer of thread CPU time in `CoreLoop` showed the steps that still exceed a millisecond:

| Step | Longest |
|---|---|
| Validating the reads of `large_read_set` | 10 ms |
| Validating the reads of `many_ranges` | 36 ms |
| A Raft drain with commits near the size limit, which records them in the conflict window, on every node | 16 ms; 37 ms while wide rows were loaded unpaced |

Validating ranges in slices would repeat the pass over the conflict window for each slice, so it was not built.

## T10 against T12

No transaction overtakes a commit in a mirror. To keep it out of the p99, a commit that takes 50 ms to apply may come once in 5 s, whereas T10 wants
commits of 300 KB back to back. A pause of 100 times the stall would give those 5,000 rows a second. The chosen pause is the transaction rate times the square of the
stall beyond 4 ms, at most 2 s: nothing for `BulkWriter` or an idle store, and at 6,000 transactions a second 0.1 s after 300 KB and 0.4 s after a 1 MB value.
The price is the goodput of such clients. At 2,000 transactions a second `large_arrays` fell from 7.5 requests a second to 0.5, and most of its 16 threads were refused.

## Bulk jobs

We guessed that the pacer limited bulk jobs. It does not. `bench bulk --mirrors 8 --records 300000 --read-rate 5000 --rate 6000 --seconds 8 --warm-up-seconds 20
--cases load,load,backfill,atomic_commits` ran once on an idle 32-vCPU machine, with the engine of 0.2.0. For the fixed rate, `Pacer.adjustRate` set `rate = 1.06`, which is 200,000 rows a second.

| Pacing | Job | Rows a second | Transaction p99, ms | Reports of a saturated mirror |
|---|---|---|---|---|
| Adaptive | `load` | 50,400; 43,700 | 44; 34 | 6-11% |
| Adaptive | `backfill` | 116,000 | 16 | |
| Adaptive | `atomic_commits` | 28,600 | 26 | |
| Fixed | `load` | 124,000; 109,000 | infinite; 1,086 | 79-95% |
| Fixed | `backfill` | 192,000 | 124 | |

Unpaced, the job stopped at about 120,000 rows a second with saturated mirrors. **T10 is missed**, and needs a faster apply first.
Of the runs with 60 mirrors, one gave no result, one timed out and one collapsed on a machine that the mirrors' compilers had saturated.

## Overload

`bench fleet --mirrors 1 --records 300000 --read-rate 1000 --rate 15000,30000,90000 --seconds 6`, one run each on the shared machine. Cells are commits a second.

| The client counts as queued | 15,000 offered | 30,000 | 90,000 |
|---|---|---|---|
| Commits that wait for its loop or its mirror | 15,008 | 9,119 | 11,316 |
| Also those on their way to validation, with a lower limit | 15,000 | 25,840 | 16,869 |

The first version assumed that the leader sheds the rest. It refused almost nothing, while the client had 16,384 commits outstanding and their reads aged.
Counting all unanswered commits would let the waiters for a hot key block unrelated transactions, so a commit leaves the count once any later one is answered.
In the second version every failure was `OVERLOADED`. At 90,000 the generator itself ran 7 s late: a refusal still costs the body and an exception, and goodput was 35% below its peak.
