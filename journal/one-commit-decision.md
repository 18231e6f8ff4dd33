# One commit decision, and explicit states

## Problem

Reading the code showed it. Commit requests, procedures and backfill steps each had a `decide`, with its own order of the quota, lock and admission checks.
Five places appended to the batch, and one of them once did so before admission. `WriteLockedException` and `CostLimitException` passed through all of them to pick a queue.
`TransactionRun` kept its progress in ten mutable fields, and `CommitOperation` in seven.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Who decides? | The scheduler calls the `Committer`. An operation returns a `ValidationResult`, supplies its id, author and admission, and receives a `Decision`. | Operations that call a shared `commit(changes)`: three `decide` methods would remain, and each could skip a check. |
| One order of checks | Quotas, retry locks, evaluation locks, admission. A procedure used to check admission before the locks; it now waits first, and is then refused. | |
| `CostLimitException` | It still unwinds an evaluation, and the `Committer` turns it into `TOO_EXPENSIVE` in one place. `WriteLockedException` is gone. | A result from every charge: the meter is charged inside scan visitors, JSON parsing and etcd procedures. |
| What a worker reads | `beginEvaluation` returns a function that has captured its inputs. | The operation's state: the end of a term can refuse the operation while the worker runs. |
| Aborting a transaction | An abort only reads `RunState`, and completes the result. The steps alone change it, so it has one writer. | An `Aborted` state: it would need a compare-and-set in every step, and `TransactionFuture` already orders abandoning against sending. |

For a flat commit, `WriteOperation.validate` is the part to replace by a check of a whole batch. `Committer.commitChanges` takes a finished change set, so a ring of accepted changes can be filled in one class.

## Same behavior

The simulation is chaotic, so one different message changes all its totals. `bin/simulate --first-seed 910000 --seeds 100` printed the same totals before the work (eadd0836),
after the `Committer`, and after the states: 12,963 commits, 4,081 procedures and 11,778 uncommitted attempts among them. It reached no quota; unit tests cover those.

**That comparison found a mistake that no invariant did.** The first version of the states asked every view for its revision when it opened. That is free on a mirror, but a round trip
for a `StoreClient`. All 100 seeds passed, with other totals.

## Cost

`CommitCostTable DIRECTORY 100 50000`, on four cores with `-XX:ActiveProcessorCount=3`, alternated. The machine's load average was 16 to 40.
Each cell is the CPU time of one transaction in µs, for four runs in order.

| Version | Leader's core loop | Median | Its bytes | Mirror's caller | Mirror's loop |
|---|---|---|---|---|---|
| Before | 14.5, 13.6, 13.3, 17.4 | 14.1 | 3,033-3,267 | 6.8, 6.0, 6.2, 8.6 | 15.1, 14.3, 13.6, 18.7 |
| `Committer` and states | 13.0, 14.1, 11.7, 14.6 | 13.5 | 3,208-3,481 | 5.9, 6.6, 5.7, 6.6 | 13.8, 14.6, 12.2, 15.4 |
| Also the [free space rule](free-disk-space.md), the range of an aborted scan, and other work of that hour | 12.8, 13.1, 16.9, 14.2 | 13.6 | 3,253-3,380 | 5.9, 6.1, 7.6, 6.3 | 13.7, 13.8, 17.5, 14.6 |

The times differ by less than the noise. The results and states allocate about 200 bytes more on the core loop. The peak rate was not measured, since it needs more cores.

## Names

The retry "lease" of earlier entries is now the *retry lock*, `CheapLane` and `ExpensiveLane` are `InlineQueue` and `WorkerQueue`, and an index "member" is an *index entry*.
