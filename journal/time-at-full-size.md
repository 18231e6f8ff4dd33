# Where the time goes at full size

## Question

On 32 cores, `fleet --mirrors 60` saturates the machine, so its p99 of 1 to 2 s measures the kernel's run queues. The burst also collapses
there, while 40 mirrors' compilers take the nodes' cores. One machine cannot say which of this remains when every process has cores of its own, nor
hold 60 mirrors of 20 million rows (290 GB). So: on separate machines, which resource bounds each phase of the main job, and does the burst still collapse?

## Method

21 VMs of 8 vCPUs with TLS: 5 nodes, 15 with four mirrors each, and the coordinator. A round trip takes 2.1 ms, and one VM sent at most 310 MB/s. The network is a tunnel
that uses the VMs' own cores. The VMs were not selected, and their hosts withheld up to 4.8 of the 8 cores (*steal*). [`run-on-machines`](drivers/run-on-machines) starts the processes,
[`sample-machine`](drivers/sample-machine) records each machine's cores, threads, links and disk, and the transactions' own [traces](tracing.md) give the stages. No answer was wrong.

```sh
fleet --mirrors 60 --records 20000000 --rate 6000,25000,50000 --seconds 30 --warm-up-seconds 75
failover --burst --fault external --mirrors 60 --records 20000000 --seconds 21 --warm-up-seconds 40   # the leader is killed after 7 s
```

## Before the speed work: 10a9ea1c, one run

The limit of a transaction is the benchmark's *bound*: a store without any cost, on the round trips of a bare echo in the same seconds, with the same hot keys.
Shares of a transaction are the median stages; those of its slowest 1% are means.

| Phase | Took | Limit, and how it is counted | Half; 90%; last | Where the time went | Why the last were last |
|---|---|---|---|---|---|
| Load 20 million rows | 87 s | 52 s: 4.0 GB of log to four followers on the leader's link | All nodes apply each batch; the slowest finished its checkpoint 22 s after the first | The apply thread computed for 66-89% of the time and the checkpoint writer for 70%. The leader's link was 60% full and the disks 15% busy. Half of all cores were idle. | A slower VM: its apply thread needed 89%. Checkpoints wrote twice the log's bytes. |
| Start 60 cold mirrors | 79 s | 28 s: 43 GB on five links. With peers, 10 s on each mirror machine's link. | 44; 75; 79 s | Mirror machines computed for 43%, lost 6% to steal and waited for chunks for 51%. Three nodes sent 140-225 MB/s, one 27, and the leader nothing. | Three VMs took 76-79 s against 34 for the best. Two had 1.4 and 2.5 cores of steal, and received a third and a sixth as fast. |
| The same, on an idle store | 63 s | 28 s | 41; 53; 63 s | 45% computing, a fifth of it compiling. Four followers sent 151-310 MB/s, the leader nothing. | One VM, 10 s after the next |
| 6,000 txn/s | p50 7.0 ms, p99 57 | 4.6 and 25 ms | p99.9 178 ms | Network and wake-ups 4.0 ms, sync 0.65, quorum 0.5, leader's queue 0.5, computing 0.5. Nodes were half idle, with one core polling. | Of 98 ms: retry lock 44, network 35, catching up 5. The echo's own p99 was 16 ms. |
| 25,000 txn/s | p50 8.5 ms, p99 1,516; 3,702 failed | 5.8 and 57 ms | p99.9 failed | As above, with 5.0 ms of network. A mirror's loop took 0.25 core. Every node was writing a checkpoint. | Of 1,355 ms, 1,264 in the client's window. For 10 s one mirror VM lost 4.8 cores to steal and had none idle. The other seconds had a p99 of 40-260 ms. |
| 50,000 txn/s | 41,000 committed; p50 1,960 ms; 204,083 failed | 6.3 and 49 ms | | Waiting: 1,209 ms in the client's window and 22 in the leader's queue. No link was over 30% full, and nodes had 3-4 idle cores. | Of 4,922 ms: window 2,801, retry lock 2,060. The leader was also replaced as slow. |
| Burst to 24,000 txn/s, leader killed | No failure; commits stopped for 98 ms | About 50 ms, as at 25,000 | p99 by second: 50, then 288, 782, 1,609, 1,439 in the burst, then 742, 131, 65 | The new leader's compiler took 1.2 cores, and each mirror's 0.2. Mirror machines were half idle. | Of 1,033 ms: retry lock 563, window 410. |

What this says:

- **The machines mostly wait.** In no transaction phase was a node's or a typical mirror's CPU, link or disk full. The slowest transactions wait for retry locks and for the windows that those waiters fill,
  so coordination comes first, before the cost of a commit.
- **The burst's failures belong to one machine.** With cores of its own the fleet fails nothing, but its p99 still rises 50 times, and it begins to rise before the kill.
- **A cold start is bound by the followers' links,** while the leader's is unused. A node whose newest checkpoint differs from the others' sends little.
- A wrong guess: the leader's client loops were runnable but not running for half as long as they ran (0.49 against 0.88 cores at 25,000 a second), beside three idle cores. We had expected that only on a saturated machine.

## After the flat commit, the new windows and the warm-ups

The burst no longer fails on 32 cores, but its p99 there still reaches 1 to 2 s with every core busy. Only separate machines show whether that wait is the machine's or the hot keys',
and whether the peak rate carries over to TLS, 60 mirrors and real links.

**The run of 6dbc8b82 does not answer that, and its latencies cannot be compared with the first run's.** Its VMs lost far more to steal: up to 4.6 cores on a node and 5.5 on a mirror machine, for whole phases.
The median echo took 3.6 to 5.1 ms instead of 2.1 to 2.8. It does show the system on such hosts. No answer was wrong.

| Phase | Took | Limit | Half; 90%; last | Where the time went | Why the last were last |
|---|---|---|---|---|---|
| Load | 114 s | 52 s | | Not analyzed | |
| Start 60 cold mirrors | 145 s; on an idle store 244 s | 28 s | 81; 118; 145 s, and 157; 214; 244 s | Waiting. Mirror machines were 80% idle in the second start, and for 40 s the four followers together sent 54 MB/s. | Those followers had 2.5 to 4.6 cores of steal, and 2.5 to 4 idle. |
| 6,000 txn/s | p50 14 ms, p99 916; 35 failed | 30 and 6,266 ms | | Network and wake-ups 7.6 ms | Of 661 ms: retry lock 343, network 164. On these round trips the hot keys saturate even without any cost. |
| 25,000 txn/s | 23,700 committed, p50 21 ms; 26,700 failed, 761 reads refused | 14 and 481 ms | | Network 9.0 ms | Of 4,585 ms, 4,104 in the window. Four mirror machines had under one idle core. |
| 50,000 txn/s | 45,600 committed, p50 86 ms; 81,217 failed, 640 reads refused | 8.5 and 58 ms | | Network 12 ms, leader's queue 3.1 | Of 6,488 ms, 6,155 in the window |
| 75,000 txn/s | 59,000 committed, p50 880 ms; 1,424 reads refused | 7.9 and 66 ms | | Window 163 ms, network 11, leader's queue 3.0 | Of 7,880 ms, 7,146 in the window |
| Burst to 24,000 txn/s, **without a kill** | No failure | | p99 by second: 123, then 198, 134, 286, 282 in the burst, then 138, 120 | Network 6.8 ms | Of 219 ms: network 93, retry lock 56, window 19 |

- The driver killed no node in the burst: none reported itself as the leader when it asked, and we did not find out why. The slow-leader rule moved the leadership during the warm-up.
- The first run's burst reached a p99 of 782 ms before its kill; this one stayed below 290 on worse machines.
- The median wait in the leader's queue under overload fell from 22 ms to 3.
- **What stands in the way now is not the leader.** It is the round trip under steal, which every turn on a hot key pays, and mirrors whose own machine is short of processor time.
- **Snapshots yield to noise.** Their [rate](snapshot-congestion-control.md) falls when round trips rise. The likely cause of the slow starts is that steal raises them without any queue, even on an idle store. That was not confirmed.

## After the changes to checkpoints, snapshot transfer and probes

Sixty mirrors of 20 million rows still do not fit on one machine, and its loopback has no link to fill. So: does a cold start now approach the links' limit,
with and without peers, and what does a burst with the leader's loss cost where every process has its own cores? The same 21 machines then answer T3 and T14,
whose mirrors need more than 32 cores.

**The run of 10d7da6f answers only the first question.** It had the same machines, with a coordinator of 4 vCPUs. We replaced the three VMs with the most steal, but others took their place: in most phases a quarter
of the VMs lost 2.5 to 4.6 of their 8 cores, and the echo's own p99 was 33 to 42 ms. We therefore left out T14. Each row is one run.

```sh
reload --mode cold [--peers 8000] --mirrors 15 --reloading-mirrors 60 --records 20000000 --rate 6000 --warm-up-seconds 60 --seconds 100   # 70 with peers
failover --burst --fault external --mirrors 60 --records 1000000 --seconds 21 --warm-up-seconds 40
fleet --mirrors 300 --read-rate 15000 --rate 6000 --warm-up-seconds 150 --seconds 30
```

| Phase | Took | Limit | Half; 90%; last | Where the time went | Why the last were last |
|---|---|---|---|---|---|
| Load 20 million rows | 136 s | 52 s | | Waiting. Nodes had 3.5 idle cores and lost 1.4. The apply thread computed for 62%, the checkpoint writer for 48%; the leader's link was 40% full, and the disks 19% busy. | Two followers lost 2.1 and 2.6 cores. |
| Start 60 cold mirrors, idle store | 94 s | 28 s on the links; 28 s of processor time, at 55 s for each mirror | | Computing: mirror machines ran 4.8 cores, and their load threads waited four times as long as they ran. | Not analyzed |
| The same beside 15 serving mirrors and 6,000 txn/s | 124 s; 14,433 transactions failed, 1,510 reads refused | 32 s of processor time | 54 s; not recorded; 124 s | Computing. The followers sent up to 1.1 GB/s together, and VMs without steal were done in 35 to 45 s with no idle core. | On four VMs with 3 to 4 cores of steal, a serving mirror's loop got 0.16 of the 0.18 to 0.27 core that it needed, and fell 9 s behind. |
| The same with peers | 87 s; 15,296 failed, no read refused | 32 s | 55 s; not recorded; 87 s | Computing. The store sent 0.9 of 43 GB. | Of the slowest transactions' 3.15 s, retry lock 2.9 |
| 6,000 txn/s | p50 12 ms, p99 203 | p99 78 ms | | Not recorded | |
| 25,000 txn/s | 23,400 committed, p50 34 ms; over 1% failed, 257 reads refused | p99 606 ms | | Not recorded | Three mirror machines had under one idle core, and lost 4 each. |
| 50,000 txn/s | 41,100 committed, p50 906 ms; over 1% failed, 469 reads refused | p99 97 ms | | Not recorded | |
| Burst to 24,000 txn/s, leader killed, 1 million rows | 151 failed; a node led 58 ms after the kill | Not computed | p99 by second: 130 to 280, then 2,000 to 6,300 until the end, 12 s after the burst | Network and wake-ups 12.6 of 24 ms | Of 3,651 ms: retry lock 3,016, window 565 |
| 300 mirrors (T3), 1 million rows | p50 32 ms; 10,386 failed, 28 reads refused | 14 and 322 ms | | Network and wake-ups 14 of 25 ms. Mirror loops waited twice as long as they ran. | Of 7,350 ms, retry lock 7,273 |

We stopped the three `fleet` phases' final comparison of the store with the model after four minutes, which lost their traces, so they have no verdict on wrong answers. The burst and T3 had none.

- **A cold start is now bound by the mirrors' processors, not by the links.** Four downloads with eight threads each starved the serving mirror beside them. A download now runs only as many threads as its process gets cores; that has not run on separate machines.
- **A hot key has one turn for each commit latency.** The hottest is written 50 times a second. Once steal raises a turn above 20 ms, its queue grows at the *steady* rate, so a burst's backlog never drains. Even the bound was 78 to 606 ms.
  Only fewer turns (updates at the leader) or quieter machines remove that.
- The slow-leader rule moved the leadership eight times in 25 minutes, as the steal moved between nodes. No election followed a timeout.

## The release of 0.6.0

No figure from separate machines is of this release, and one machine cannot give them: it cannot hold 60 mirrors of 20 million rows, run 300 mirrors without saturating, or lose unsynced writes. The questions:

1. Does every acknowledged write survive a power loss on all five nodes? This needs six machines.
2. What are T1 and T2 at 20 million rows, beside 0.5.0 on the same machines?
3. What does the leader's loss cost, in a burst and at the steady rate?
4. Do the limited load threads keep 60 cold mirrors from failing the transactions of the serving ones (T8)?
5. Do 300 full mirrors (T3), and 1,000 of which 900 are partial (T14), stay near the bound?

Questions 2 to 5 need 15 more machines for the mirrors.

The machines were as before: 21 VMs of 8 vCPUs with TLS, of which the first six ran the power losses alone. Nodes of 0.6.0 had their AOT cache. The VMs were not selected; after the first pair of runs on 1 million rows we
replaced two mirror machines that had steal, which then appeared on others. *Steal* below is the mean over the phase, in cores, of the worst node and of the worst mirror machine.
It differs more between runs than the versions do, so compare each p99 with its bound. No run had a wrong answer, and each `fleet` run finished its comparison with the model.

### Power losses on all five nodes: 9eaee297

`bin/fault-test --endpoints ... --seconds 170 --rate 6000 --seed 6001` passed through five losses, each of which dropped the unsynced writes. All 791,425 saved transactions and 64,000 bulk rows survived,
and all 5,058 ambiguous attempts resolved, 68 of them as committed. This run did not check schemas, expiry or unique indexes.

| Markers | Nodes started | Result |
|---|---|---|
| Removed, as by a reboot; three times | All five | Node 1 knew a leader 3 to 6 s after their start. |
| Kept | All five | After 3 s |
| Removed | Four, and the fifth 20 s later | No leader until 4 s after the fifth started, as the README says. `status` named the missing node and `recover --absent 5`. |

### The main job at 20 million rows: one pair, 0.5.0 (3261f577) and then 74662e79

```sh
fleet --mirrors 60 --records 20000000 --rate 6000,6000,25000 --seconds 30 --warm-up-seconds 75
reload --mode cold [--peers 8000] --mirrors 15 --reloading-mirrors 60 --records 20000000 --rate 6000 --warm-up-seconds 60 --seconds 100
```

No transaction failed, and no read was refused. Times are in ms unless stated.

| Phase | Took | Limit | Steal | Where the time went | Why the last were last | 0.5.0 |
|---|---|---|---|---|---|---|
| Load | 90 s | 52 s | 0.4 | The apply thread computed for 66-84% of the time, and the checkpoint writer for 34-41%. The leader sent 168 MB/s, and the disks were 10-17% busy. | Not analyzed | 106 s |
| Start 60 cold mirrors, idle store | Half 52 s, 90% 60 s, all 64 s | 28 s | 0.5; 0.3 | All five nodes sent 115-153 MB/s while they finished a checkpoint. Mirror machines had 1.5 to 3.5 idle cores. | They finished together. | 58, 91, 97 s |
| 6,000 txn/s | p50 7.7, p99 39 | 5.1 and 22 | 1.1; 2.1 | Network and wake-ups 4.5, sync 0.9, quorum 0.5, leader's queue 0.5. Nodes had 3 to 4.5 idle cores. | Of 59: network 37, the mirror's queue and wake-up 11 | 6.2 and 42; bound 25; steal 0.1; 3.1 |
| The same again | p50 7.3, p99 23 | 4.9 and 14 | 0.9; 0.9 | The same | Of 29: network 13, retry lock 6, catching up 4 | 6.1 and 49; bound 31; steal 0.2; 3.8 |
| 25,000 txn/s | p50 13, p99 82 | 5.6 and 22 | 0.5; 0.5 | Network and wake-ups 7.9. The leader's client loops ran on 1.1 cores and waited for 0.6, beside three idle ones. | Of 137: retry lock 97, network 26 | 9.2 and 376, mostly in the window; bound 40; steal 0.2; 4.1 |
| 60 cold mirrors beside 15 serving ones (T8) | First 35 s, half 48 s, all 67 s; p99 89 meanwhile | 32 s | 2.3; 0.6 | Computing. Mirror machines had about one idle core; load threads ran on 2.3 and compilers on 1.4. The followers sent 950 MB/s. | Of the slowest transactions' 104: retry lock 57. One leader change. | Not run |
| The same with peers | 59, 71, 82 s; p99 98 | 32 s | 0.5; 1.4 | Computing, with one idle core. The store sent 0.96 of 44 GB. | Of 130: retry lock 50, network 39 | Not run |

The largest mirror had 3.1 GB resident with its load generator, against 5.1 to 5.3 GB. Its point reads took 1.4 µs against 1.2, and it used 0.65 core against 0.55 at 6,000 a second.

**The direct writer queued at 25,000 a second.** It committed 2,315 of its 2,500 a second, at a p99 of 3.2 s; with 0.5.0 it kept up, at 140 ms. The likely cause was the leader's equal division of its window: 33 slots for each of 61 busy clients,
of which a mirror uses about five. Since 7190c758 a client's share follows its requests, out of half the total. We alternated the two on 1 million rows, with `fleet --mirrors 60 --rate 6000,25000 --seconds 30 --warm-up-seconds 50`:

| Commit | 6,000: p50, p99, bound | Steal | 25,000: p50, p99, bound | The direct writer's p99 | Steal |
|---|---|---|---|---|---|
| 74662e79 | 7.3, 83, 48 | 1.7; 4.6 | 9.7, 507, 49 | 15 | 0.9; 4.5 |
| 7190c758 | 6.7, 28, 25 | 1.9; 1.4 | 10, 79, 28 | 15 | 1.7; 1.4 |
| 74662e79 | 6.4, 40, 23 | 0.2; 3.1 | 9.7, 125, 30 | 769, with a leader change | 0.6; 2.8 |
| 7190c758 | 5.4, 37, 25 | 0.3; 2.3 | 6.7, 27, 14 | 9 | 0.2; 1.3 |

7190c758 had the quieter mirror machines both times, so this shows only that the smaller total does no harm: the p99 of the wait for the window was under 0.5 ms. It has not run on 20 million rows.

### The leader's loss, on 1 million rows

`failover --burst --fault external --mirrors 60 --records 1000000 --seconds 21 --warm-up-seconds 40`, each on a new cluster, in this order. The leader was killed during the burst to 24,000 a second. No read was refused.

| Commit | Failed transactions; direct writes | Longest gap between commits | p99 by second: before; from the burst's start | Steal |
|---|---|---|---|---|
| 74662e79 | 0; 0 | 84 | 23-44; 51, 399, 273, 109, 26 | 0.3; 1.9 |
| 0.5.0 | 68; 2,041 | 121 | 24-38; 558, 490, 1,173, 2,113, 2,498, 1,618, 887, 279, 43 | 0.3; 1.4 |
| 0.5.0 | 346; 5,057 | 111 | 89-128; 761, then 1,100 and more for 9 s, then 450-800 until the end | 2.6; 3.7 |
| 7190c758 | 0; 0 | 54 | 45-60; 185, 157, 378, 740, 327, then 69-118 | 2.1; 3.4 |

An AOT cache was trained on the coordinator's machine during the second run of 0.5.0, at the lowest priority.

At the steady rate, `failover --fault external --mirrors 60 --seconds 170 --warm-up-seconds 40` on 7190c758 had nine faults of 7 s each. Nothing failed, was refused or reloaded. Steal was 0.3 and 3.2, and the p99 between the faults 30 to 110.
Each leader that was cut off had led for at least 7 s, after a `transfer-leadership`.

| The leader is | Gaps between commits | p99 of the worst second | Seconds with a p99 above 120 |
|---|---|---|---|
| Killed | All three under 100 | 176, 252, 149 | 1 each |
| Paused | 374, 384, 442 | 539, 560, 753 | 2 each |
| Cut off | 417, 291, 500 | 618, 591, 748 | 1, 1, 2 |

### Wide fleets, a bulk job and the barrier: 7190c758, one run each

```sh
fleet --mirrors 300 --read-rate 15000 --rate 6000 --warm-up-seconds 150 --seconds 30 --worker-jvm-option=-Xmx512m
failover --fault external --mirrors 100 --read-rate 15000 --partial-mirrors 900 --partial-mirrors-per-process 45 \
  --partial-keyspaces 1,2,3,4,5 --rate 10000 --warm-up-seconds 120 --seconds 60   # the leader is killed after 29 s
bulk --mirrors 60 --read-rate 15000 --records 500000 --seconds 12 --warm-up-seconds 30 --cases none,load
barrier --mirrors 60 --warm-up-seconds 50
```

No transaction failed, no read was refused, and no mirror reloaded. 0.5.0 was not run.

| Phase | Took | Limit | Steal | Where the time went | Why the last were last |
|---|---|---|---|---|---|
| 300 mirrors (T3) | p50 7.8, p99 34 | 5.1 and 16 | 0.7; 0.9 | Network and wake-ups 4.2. Followers sent 72-105 MB/s. Mirror loops waited half as long as they ran. | Of 49: network 19, retry lock 11, the mirror's queue and wake-up 9 |
| 1,000 mirrors (T14), before the kill | p99 by second 26-42, and 63 to 164 in four of 29 seconds | Not computed; the echo's p99 was 13 | 0.4; 1.6 | Over the whole phase, p50 10: network 5.4, quorum 0.9. A partial mirror took 0.013 core and 17 MB. | |
| The same after the kill | Commits stopped for 190; p99 by second 679, 282, then 42 to 747 until the end | | | Over the whole phase, the four other nodes ran their client loops on 1.3 to 1.8 cores. | Of 227: retry lock 94, network 65. Why the p99 stayed higher was not analyzed. |
| A first bulk job (T10) | 28,400 rows/s at a p99 of 46 | | 0.7; 1.8 | Not analyzed. The phase without the job had a p99 of 199, with steal of 1.1 and 2.6, so there is no ratio. | |
| Barrier | p50 29, p99 115 | | 1.6; 3.8 | It waits for the slowest mirror: propagation had a p99 of 90. | |

### What stands in the way

| Target | Verdict |
|---|---|
| T1: 1.25 times the bound | Missed: 1.7 and 1.8 times at 20 million rows; 0.5.0 had 1.6 and 1.7 |
| T2: 1.5 times | Missed: 3.8 times; 0.5.0 had 9.4. On 1 million rows 7190c758 had 1.9 and 2.9. |
| T3: 1.5 times, and a p50 of 1.2 times that of 60 mirrors | The p99 is missed, at 2.2 times. The p50 is 1.16 and 1.45 times that of the two runs with 60 mirrors. |
| T8: 60 s, or 30 s with peers, at twice the p99 | Missed: 67 and 82 s, at about four times. The limited load threads did remove the failures, though steal was lower too. |
| T10: 75,000 rows/s | Missed |
| T14: a leader's loss refuses no read; 1.5 times the bound | The first is met. `failover` computes no bound. |

- **The round trip's tail, and then the hot keys.** At 6,000 a second the network is most of the slowest transactions' time; at 25,000 the retry lock is, because each turn pays that tail. No node's cores, link or disk were full.
- **The median at 20 million rows was worse than that of 0.5.0:** by 1.2 to 1.5 ms at 6,000 a second, and by 3.7 at 25,000. The bound explains 0.6 ms of each, and the nodes had more steal. One pair cannot say whether the rest is the product's.
- **Cold starts are bound by the mirrors' processors,** with five mirrors on each VM. With peers the one run took 15 s longer, and spared only the store's links.
- The power losses found a bug in 9eaee297. They ran from another path than the AOT cache was created at, and each start logged a `NullPointerException` from `ClassLinker` and ended its warm-up early. It now finds a jar through the class's resource, and a moved installation starts without the warning.
- Not run: `hot`, `heavy`, `degraded`, overload and replicas on separate machines, and a power loss at 20 million rows.

## The speed work of 0.7.0

The question: has the tail fallen against 0.6.0, and do mirrors keep reading in an overload? The same 21 VMs made all seven runs, in the order of the rows, each on a new cluster with trained AOT caches. They were not selected.

```sh
fleet --mirrors 60 --records 20000000 --rate 6000,25000,50000,150000,6000 --warm-up-seconds 75 --seconds 30
```

`b` and `d` are the [designs of the window](admission-by-backlog.md); `d` is the one in 0.7.0. The first `b` is 4c8d3722, which also has the [merged frames](lagging-mirrors.md) that were removed, the second is ae43fdda, and `d` is the product of 83289bb4.
Cells are the p99 / its bound in ms. No run had a wrong answer or a leader change. We stopped the second run of 0.6.0 before its final comparison with the model, which lost its traces, and one more of 0.6.0 during its load.

| Run | 6,000 | 25,000 | 50,000; failed transactions | 150,000: committed; propagation p99; refused reads | 6,000 again |
|---|---|---|---|---|---|
| 0.6.0 | 15 / 10 | 36 / 15 | 3,372 / 23; 0 | 69,900; 555; 0 | 23 / 14 |
| `b` | 20 / 13 | 48 / 17 | 3,462 / 19; 1,594 | 72,700; 5,478; 206 | 22 / 11 |
| 0.6.0 | 15 / 8.2 | 163 / 22 | failed / 25; about 80,000 by its rate | 77,400; 30,149; 68,953 | 54 / 23 |
| `b` | 16 / 10 | 39 / 12 | 3,563 / 22; 1,721 | 81,400; 7,797; 23,653 | 17 / 8.1 |
| **`d`** | 19 / 13 | 30 / 13 | **152** / 13; 0 | 77,600; 1,698; 0 | 15 / 7.8 |
| 0.6.0 | 12 / 7.1 | 35 / 11 | failed / 24; 52,131 | 75,400; 8,607; 0 | 42 / 18 |
| **`d`** | 17 / 9.9 | 63 / 20 | **1,369** / 23; 4 | 74,300; 527; 0 | 31 / 18 |

**The tail at 50,000 has fallen in both runs of `d`; nothing else is shown to differ.** The first of them had the quietest hosts. In the second, one mirror machine lost 2.6 cores, and over 1% of the direct writes failed at 50,000, as in the last run of 0.6.0.
The peak on these machines is unchanged within the noise.

### Where the time goes with `d`

Pairs are the two runs. Stages are medians, and those of the slowest 1% are means, in ms.

| Phase | Took | Limit | Where the time went | Why the last were last |
|---|---|---|---|---|
| Load | 73 and 92 s; 0.6.0 took 91 to 100 | 52 s | Not analyzed | |
| Start 60 cold mirrors | 72 and 80 s; 0.6.0 took 73 and 84 | 28 s | Not analyzed | |
| 6,000 a second | p50 4.6 and 5.5 | The bound: 1.5 and 1.7 times | Network 2.6 and 3.3. The leader had 4 idle cores, and mirror machines 5 to 6. | Network 15 and 12 |
| 25,000 | p50 7.3 and 11 | 2.3 and 3.1 times | Network 4.7 and 7.2. The leader had 3 idle cores. A mirror's loop took 0.32 core. | Network 23 and 35; the mirror's queue and wake-up 10 and 14; retry lock 5 and 30; **window under 1 and 3** |
| 50,000 | p50 13 and 31 | 11 and 60 times | Network 8.0 and 11. The leader's client loops ran on 1.3 to 1.5 cores and waited for 0.9, beside 2 idle ones. | First run: window 195. Second run: retry lock 1,659, window 35. With 0.6.0: window 4,143 and 6,503 |
| 150,000 | 77,600 and 74,300 committed | | The window. The leader's core loop ran for 90%, polling included, and a mirror's loop took 0.6 core, or up to 0.8. | The window, until the timeout |

### What stands in the way

- **At 25,000, the network's tail and the slowest machines' wake-ups.** The window's wait is gone from it.
- **At 50,000, the hot keys.** Their turn is an attempt, and an attempt's network stage grows from 3 to between 8 and 11 ms with the load. [Fewer request packets](admission-by-backlog.md#fewer-packets-no-gain) did not shorten it.
- **Lagging mirrors lack a processor.** In the second run of 0.6.0, two mirror machines received 8 and 16% fewer bytes than the rest during the overload. Each had 0.9 idle cores; on one the four loops ran on 3.5 cores, and the other lost 2.6 to its host.
  No follower sent over 164 MB/s. A commit costs such a loop 8 to 11 µs, so it cannot follow much above 80,000 a second, and the faster mirrors can commit more than that. [The cheaper apply](cheaper-apply.md) does not show in those loops: 0.60 to 0.61 core before, and 0.58 to 0.62 after.
  That `d` refused no read in two runs is therefore no fix. Nothing slows commits for a lagging mirror.
