# One rate for background traffic

## Problem

The pacer aimed at a queue of 6 ms in the mirrors, and a bulk job raised the median by as much. Beside it, a leaky bucket for each client and a pause
that grew with the square of a commit's size had their own constants. The pause also preceded a retry, whose reads aged meanwhile: none of eight transactions of
5,000 rows committed beside 2,000 small ones a second. A single slow mirror was ignored, so an import made one on 50 Mbit/s refuse reads for 12 s.

## Signals

Each request already reports its client's median latency. The pacer compares that with the same client's latency without background traffic, and
takes the majority, so neither distance nor a slow minority counts. The mirrors' lag remains for stores without ordinary commits, and now also for
one mirror that is 0.2 s behind. At 0.3 s, a mirror with a third of the initial rate peaked at 1.56 s in `PacerTest`.

A baseline cannot be measured during a job, yet the network may worsen then. In `PacerTest`, after 12 ms become 22:

| The baseline is measured again | Added delay afterward, where a sixth is the aim |
|---|---|
| While the rate is at its floor | 3%: it learns just enough to leave the floor, and stays there |
| While the rate is below twice the floor | 9% |
| For a second at the floor, once a delay has outlasted it | Within 12 to 22% |

## What stayed, against the plan

- **A share for each client's cheap commits.** A flood of 10 KB puts from a direct writer has no other feedback, and would make the mirrors stale. Its excess now
  goes to the one rate, so it has a counter and no rate of its own.
- **A weight on large commits.** With the pause deleted, commits of 2 MB came twice a second even at the floor, and the first few came back to back. Cost
  beyond 14 ms now counts six times beside ordinary commits. That is linear, and a retry never waits for it.
- **A third of an evaluation's cost**, now counted instead of timed. Charging a request's estimate instead **failed**: that of a write which proved expensive is infinite.

## Large transactions

Without the pause, five transactions of 5,000 rows committed, but only when no write happened to reach their rows: after 0.5 to 3.5 s. A second lease now covers all
reads, from the sorted set that validation builds anyway. Ten then took 0.6 to 1.6 s, and the others' p99 rose from 108 to 340-381 ms, on 8 cores shared with builds.

## Bulk jobs

Five nodes and ten machines of six mirrors, 8 vCPUs each, unselected hosts. `bench bulk --mirrors 60 --records 500000 --read-rate 15000 --seconds 12`, with
[the commit size changing for each job](patches/bulk-units.patch). Cells are thousand rows a second and the transactions' p99 in ms, in the order of the runs.

| Commit size | Decrease of 0.85 a round; controls 24.7, 22.4 | Decrease of 0.92; controls 21.7, 40.5 |
|---|---|---|
| 64 KiB | 29, 110 (the first job); 16, 47 | |
| 32 KiB | | 23, 27; 28, 47 |
| 24 KiB | 22, 30; 14, 56 | |
| 16 KiB | | 19, 91 (the first job); 16, 63; 16, 49 |
| 12 KiB | 23, 27; 20, 38 | |
| 8 KiB | | 24, 27; 15, 31 |

In quiet minutes a job runs at about 23,000 rows a second and 1.2 times the p99, where 0.3.0 ran at 48,000 to 57,000 and 3.7 times. The hosts' noise hides
any effect of the size below 32 KiB. Smaller commits count as cheap and needed a flag to be paced, which was built (d0863a8) and removed.
The first job of a fleet is worse, because the mirrors compile the code for large batches. **The target of 200,000 rows a second is missed**: on these machines
43 MB/s from each follower alone adds 0.7 ms, so the delay that is allowed buys about that much traffic. Only fewer bytes for each row would help.

Mirrors reported each batch above 8 KiB, and got a reply. At 25,000 transactions a second every batch is that large, which cost the leader up to 6,000
packets a second. Reports now have no reply. That was not timed by itself.

## Heavy clients

Same machines, `bench heavy --rate 6000`, one phase each. Cells are the others' p99 in ms. No other client's transaction or read failed, and the leader never changed.

| Case | No weight, 64 threads; controls 28, 24 | With it, 16 threads; controls 21, 26 |
|---|---|---|
| `small_commits`, `many_guards`, `large_read_set` | 34, 27, 25 | |
| `rejected_wide_delete`, `wide_delete` | 20, 51 | |
| `contended_counter`, `index_builds`, `resolves` | 27, 34, 26 | |
| `etcd_range` | | 28 |
| `large_increment` | 65 | |
| `large_arrays` | | 77 |
| `large_values`, `etcd_stalled_watches` | 491 | 197, 188 |
| `many_rows` | 224 | 320, as the first large batches of that fleet; 83 in its last seconds |
| `slow_body` | 174 | 104, with one slow lease for each client instead of two |

Commits near the size limit are worse than in [0.3.0](heavy-clients.md), which had 115 and 89 ms and always waited 2 s between them. A transfer of 2 MB takes 140 ms here.

With `bench hot --entry-rows 10000`, a `count` or `find` committed 101 to 102% of 1/latency at saturation and at ten times that, in 2.0 attempts, with an
unrelated p99 of 16 to 21 ms. Guarded writes reached 5,998 a second at an unrelated p99 of 29 ms, against controls of 17 and 22.
