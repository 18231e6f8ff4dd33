# What bounds the peak rate

## Problem

After [the flat commit](flat-commit.md), `bench fleet --mirrors 8 --read-rate 1000` peaked at 84,000 to 86,000 transactions a second on 32 cores.
The target is a capacity of 120,000, with a p99 of at most 20 ms. **It is still missed.**

## The serial resources

120,000 transactions bring 12,000 direct writes and about 6,000 retries. A p99 of 20 ms needs each thread below about 80%, which leaves it 6.7 µs for each transaction.
The last column is from 32 quiet vCPUs, overloaded, with 85,000 committed a second.

| Resource | Bound | Measured, for each transaction | Would allow |
|---|---|---|---|
| The leader's core loop | 2.5 µs | 10.9 µs, with 19% of conflicts | 90,000 |
| The loop of each mirror | 2.5 µs | 9.8 µs; 6.1 without compression, at 119,000 | 100,000; 165,000 |
| The engine worker of each node | 1.5 µs | 6.6 µs | 150,000 |
| The busiest of the leader's four client loops | 1.5 µs | 4.6 µs | 215,000 |
| The hottest key | One turn for each commit latency | 50 turns a second of 3 to 4 ms, at any rate | Any rate, while an attempt takes less than 20 ms |
| All 32 vCPUs | | 23 busy, of which the followers poll on 3 | 135,000 |

The same code is over twice as fast on six vCPUs of an idle machine: `LeaderCostTable` then commits 140,000 a second, with 4.5 µs on the core loop, 5.7 on the client loops and 1.9 on the engine worker.
All three threads slow down by a similar factor, so the likely cause is shared cores and caches, and no part of the code. The VMs have no performance counters to confirm that.

**Overload feeds itself.** About 1% of the transactions conflict for each millisecond that an attempt takes, and a conflict costs the core loop about as much as three commits.
So 90,000 a second can be sustained at 8 ms and 12% of conflicts, and a fleet that has once fallen behind commits only 85,000, at 13 ms and 20%.

| The core loop, overloaded | Share |
|---|---|
| Conflicts: the exact search, retry locks and deferrals | 24% |
| Evaluating a commit again, because the leader's engine had not yet published a row that it replaces | 9% |
| Checking and accepting commits, sessions and the fair queue | 25% |
| Fetching requests from the client loops, and the table slots that they need | 10% |
| Applying batches and handing replies over | 11% |
| Raft, and sending each batch four times | 15% |
| Ticks, reading sockets and the rest | 6% |

## What was built

The gains are shares of a profile of `LeaderCostTable`, with 10 to 15% of conflicts. No single step is large enough to show in a timing on a shared machine.

| Step | Share of the thread, before and after |
|---|---|
| A bitmap of 2 KiB stands before the 64 KiB of lock counts. The loop touches about 8 KB for each commit, so even those counts left the second-level cache between two batches. | Core loop: 5% in the check for locks; 3% |
| A lock's bounds are hashed once, and a retry that gets its locks at once enters no set | Core loop: 17% in locks with 15% of conflicts; 11% with 11%, so hardly more than the bitmap |
| The session table remembers the last session, and a leader does not parse its own batch again | Core loop: 2% for the parse, which is gone |
| Retired blocks are prefetched in groups of 32 | Engine worker: 24% in reclamation; 15% |
| A decided request is released before its reply, and a mirror's commits share one timer for hedging | Not isolated |

Together, in three alternated pairs of `LeaderCostTable DIRECTORY 400 60000` beside other load, the core loop took 6.4, 6.9 and 4.8 µs before and 6.3, 5.9 and 5.2 after.
Relative to the client loops of the same run, which shows the machine's state, that is 0.86, 0.87 and 0.79 against 0.79, 0.79 and 0.75: **about 7%.**

## Variants on 32 cores

[`peak-rate-variants.patch`](patches/peak-rate-variants.patch) has the switches, and [`profile-fleet`](drivers/profile-fleet) `DIRECTORY 60000,90000,120000` ran them, with [`summarize-stacks`](drivers/summarize-stacks) for the profiles.
One run each, on one VM at b69c363d; the host withheld 80 s of all five together. No answer was wrong.

| Variant | p99 at 60,000, ms | At 90,000: committed, p99 | At 120,000: committed, attempts | Busiest mirror loop there |
|---|---|---|---|---|
| Default | 365; 14 in another run | 84,981, 1,248 | 85,091, 1.19, with a profiler | 83% |
| Without the AOT cache | 10 | 90,469, 212 | 96,607, 1.18 | 83% |
| The pipeline on its own thread | 13 | 90,134, 131 | 93,730, 1.20, with a profiler | 83% |
| That, with uncompressed mirrors, windows of 1,024 in all and a young generation of 384 MB | 7.5 | 90,115, 11 | 118,949, 1.10 | 72% |

The phases of one further run, all with 120,000 offered:

| Windows in all | Other change | Committed | Attempts |
|---|---|---|---|
| 2,048, the default | | 82,928, with one core withheld | 1.17 |
| 1,024 | | 90,920 | 1.10 |
| 640 | | 79,997 | 1.06 |
| 1,024 | The engine publishes after 16 instead of 48 KiB | 90,732 | 1.10 |
| 1,024 | Batches are 1.5 instead of 0.9 ms apart | 95,621 | 1.10 |

So two threads bind at almost the same rate, and relieving only one gains little. Compression took 28% of a mirror's loop, or 1.3 µs for each row.

### After mirrors deferred their compression

At 2d2bacf2, one run each on another VM, with the cache first. No answer was wrong. The busiest mirror loop took at most 69%, so the leader's core loop binds alone.

| Offered | With the AOT cache: committed, p99 in ms | Without |
|---|---|---|
| 60,000, from a cold start | 66,406 while it drained the warm-up's backlog, 1,416 | 60,055, 8.9 |
| 80,000 | 79,881, 87 | |
| 90,000 | 85,283, 761 | 90,086, 65 |
| 120,000 | 88,552, failures | 99,764, failures |
| 240,000 | 97,857, failures | |
| Cores that the host withheld | 0.1 to 0.4 | Below 0.05 |

So the capacity is at best between 60,000 and 80,000, and overload leaves more goodput than that. In the phases at 80,000 and 90,000 that kept up, the median was below 4 ms.
Their slowest 1% waited mostly for their clients' windows. The likely trigger is the leader's collector, with several pauses a second of 4 to 6 ms at the median and 8 to 13 at the 90th percentile.

**The AOT cache probably costs about a tenth of the peak,** and not 3 to 4%: 85,091 against 96,607, and 88,552 against 99,764. Both times the run with the cache came first on its VM and lost more to the host,
so that is not settled. The cache stays, because of [a node's first term](aot-cache.md). Neither `-XX:-AOTReplayTraining` nor a larger young generation was timed alone on 32 cores.

## The server's options and the total window

[`time-server-options`](drivers/time-server-options) ran each variant three times on one VM, in rotated order, at 9eaee297 with [`total-window.patch`](patches/total-window.patch).
The VM's first four runs lost 183 to 376 s each to the host, and are in parentheses; the fifth lost 59 s, and the others at most 2. No answer was wrong.

| Variant | p99 at 70,000, ms | At 90,000 | Committed of 120,000 | Failed there | Resident MB of a node |
|---|---|---|---|---|---|
| Default, with 2,048 | (Failed); 9.6; 9.5 | (Failed); 12; 28 | (63,170); 99,639; 99,326 | 35,911; 36,421 | 1,420 |
| Without the AOT cache | (Failed); 11.5; 9.5 | (Failed); 11; 11 | (66,640); 106,306; 99,884 | 773; 23,602 | 1,480 |
| `-XX:-AOTReplayTraining` | (Failed); 9.8; 10.9 | (2,363); 11; 12 | (94,340); 106,471; 106,044 | 1,720; 2,984 | 1,500 |
| `-Xmn384m` | (2,309); 9.7; 9.3 | (Failed); 9.5; 14 | (66,876); 108,705; 98,461 | 0; 26,699 | 1,630 |
| **Windows of 1,024 in all** | 1,063; 10.7; 9.0 | 11; 31; 14 | 116,112; 112,508; 108,263 | 0; 0; 0 | 1,430 |

No variant clearly changes the capacity, which is about 90,000 on this VM. The cache costs 0 to 7% of the peak, and not a tenth. Its profiles are what shortens a first term, so they stay, and so does the young generation.

The smaller window had 1.10 attempts instead of 1.16. Its bursts, with [the commands of the release](speed-against-0.5.0.md#the-release), alternated on another VM:

| p99, ms | 2,048 | 1,024 |
|---|---|---|
| 40 mirrors: the worst second | (Failed, with 328 s withheld); 2,590; 2,042 | 1,865; 1,920; 1,642 |
| From 1 s after that burst | (Failed); 118; 6.3 | 8.1; 7.5; 7.6 |
| 8 mirrors at 25,000 a second: the worst second | 1,350; 1,010; 783 | 426; 397; 579 |
| From 1 s after that burst | 218; 191; 6.6 | 6.6; 5.5; 5.5 |

**The total is 1,024 since 94f2b4d6.** By Little's law, that halves the limit of a fleet whose clients are all 100 ms away, to about 10,000 transactions a second; this cost was not measured.
7190c758 then added [shares in proportion to requests](burst-admission.md#shares-in-proportion-to-requests). With both, at 33c5521d, the bursts kept the gain, **but the peak's gain is not confirmed:**
one run committed 96,779 of 120,000 while its host withheld 39 s, and one with `-Drevmirror.compressValues=true` committed 103,617, after p99s of 10 and 33 ms. Nothing in that run's output shows how much the mirrors compressed.
A last run at 32cc0ffa lost 50 s. It had p99s of 533 and 62 ms, and committed 92,267 of 120,000, with 98,949 failures.

## The pipeline on its own thread

The decisions and the rest of the core loop are two thirds and one third of its work. With a thread for each, they were 84% and 32% busy at 94,000 a second.
That is the only design that came near 120,000, and even it had a p99 of 640 ms there. **It was not kept.** It adds two hand-offs to every commit and a second polling thread, which the main job would pay for at any rate.
The prototype also has data races, which the simulation cannot find. This is what a safe version must handle:

| Shared today through the core loop | What it needs |
|---|---|
| The conflict window: `ReplicatedState.apply` reads its revision and lower bound, and attaches a rebuilt one | The pipeline owns it for its term. The queue of accepted batches moves to the core loop, with each proposal. |
| The end of a term, a snapshot's installation and a stop close the pipeline before the next entry is applied | A lock that the core loop takes for that, or a handshake while delivery is paused |
| Proposals | A queue that is tagged with the term, and held during a transfer |
| Revoked names, quotas, the upgrade flag and the pause | Set under that lock, so that no commit is accepted after a revocation |
| Procedures, marks and their futures, in `StoreService.callPipeline` and `AdminService` | They start and complete on the other thread, so their callbacks must not use the core loop's state. |
| Hot entries for `status`; the majority's clock for expiry | Copies |
| The client loops' replies | `ReplyBatcher` moves with the pipeline. |

To spare low rates the hand-offs, the pipeline's tasks could run on the core loop until that is about 60% busy.

## Smaller options

Separate runs differ by a tenth. So [`peak-rate-slots.patch`](patches/peak-rate-slots.patch) switches the variants within one run of `LeaderCostTable DIRECTORY 500 1` with `-Dvariants=5`, every 13,000 commits, for 70 rounds.
Both patches apply to 292ef68f.

| Variant | Core loop's time against the default: median, and the middle quarter | Decision |
|---|---|---|
| A first conflict gets no lock, if its key has no queue | 0.91 (0.87-0.94), with 14.3 instead of 13.0% of conflicts | Not kept. Below the capacity it would save about 4%, and a transaction on a warm key would more often need a third attempt. |
| Updates within index entries are not recorded | 0.96 (0.93-0.97) | Not kept. Recording could start at the first large `find` of a term, but only stores without any would gain. |
| No prefetch of the hash chains' heads | 1.01 (0.99-1.05) | That prefetch is in 292ef68f, and was removed. The profile on 32 cores showed no gain either. |
| No prefetch of the prepared arrays | 1.00 (0.96-1.05) | The prefetch stays, since it is meant for cores that share no cache. |

## What failed

- **Earlier publication** was meant to spare retries their second evaluation. It gained nothing while the mirrors' loops bound.
- A profile again attributed misses on the window's table to `SessionTable.findSession` and to the iterator of an empty list.
- A first run on 32 cores lost 885 s to the host, and committed 54,000 to 69,000 a second with and without the AOT cache. Only its profile was of use.
