# The flat commit, the windows and the warm-ups together, against 0.5.0

Each change has its own gain in [flat-commit](flat-commit.md) and [burst-admission](burst-admission.md). This is their sum at 4af2adbf, with a trained AOT cache, in three alternated
runs on a VM with 32 AMD EPYC cores. No answer was wrong, and the burst refused no read.

```sh
bin/revmirror bench failover --burst --mirrors 40 --records 500000 --read-rate 15000 --warm-up-seconds 40 --seconds 21
bin/revmirror bench fleet --mirrors 8 --read-rate 1000 --rate 45000,70000,100000 --warm-up-seconds 15 --seconds 10
bin/revmirror bench reads --contenders MIRROR --records 1000000 --repeats 1 --seconds 1
```

| | 0.5.0 | 4af2adbf |
|---|---|---|
| Time that the host withheld, s | 16, 178, 2 | 54, 9, 3 |
| Burst: failed transactions | 73,372; 66,399; 41,259 | 0; 0; 0 |
| Burst: p99 of the worst second, ms | Failed | 2,609; 2,055; 2,577 |
| Burst: p99 of the three seconds after it, ms | Failed | 1,366, 451, 6; 868, 8, 6; 992, 83, 10 |
| Burst: commits resume after, ms | 4,355; 2,544; 826 | 112; 148; 95 |
| p99 at 45,000 a second, ms | 2,010; failed; 1,849 | 7.9; 9.6; 8.0 |
| p99 at 70,000 a second, ms | Failed | 24; 14; 87 |
| Highest rate, a second | 49,345; 41,535; 49,777 | 86,416; 83,537; 83,593 |
| Raw point read, ns | 470; 490; 445 | 503; 468; 479 |
| Typed point read, ns | 785; 716; 635 | 633; 692; 619 |
| Raw lookup of 10 rows, ns | 2,312; 2,313; 2,205 | 2,134; 2,264; 2,678 |
| Lookup of 10 records, ns | 4,528; 3,669; 3,699 | 3,467; 3,974; 3,495 |
| `getAll` of 16 rows, ns | 3,217; 4,106; 3,129 | 2,953; 3,726; 2,978 |

The second run of 0.5.0 lost too much time to compare. The ranges of all five reads overlap.

The burst no longer fails, but its backlog takes one to two seconds to drain. A capacity of 120,000 a second is not reached: 70,000 met the limit of 20 ms in one run of three.
An earlier commit, 33f8fd15, reached 93,000 to 96,000 before the windows changed. The two were not alternated, so the new windows may cost a tenth of the peak.

## After the work on probes, retry locks, checkpoints and bulk jobs

The same commands and method at fceefe21, and a fleet's first bulk job. No answer was wrong, and no read was refused. These mirrors hold too little data to [compress](value-compression.md) it.

```sh
bin/revmirror bench bulk --mirrors 30 --read-rate 15000 --records 500000 --seconds 12 --warm-up-seconds 30 --cases none,load
```

| | 0.5.0 | fceefe21 |
|---|---|---|
| Time that the host withheld, s | 23, 3, 13 | 17, 5, 8 |
| Burst: failed transactions | 55,005; 54,399; 67,577 | 0; 0; 0 |
| Burst: p99 of the worst second, ms | Failed | 1,582; 1,644; 1,625 |
| Burst: p99 of the three seconds after it, ms | Failed | 467, 8, 6; 291, 13, 7; 527, 8, 8 |
| Burst: commits resume after, ms | 1,897; 1,661; 3,835 | 123; 110; 123 |
| p99 at 45,000 a second, ms | 1,668; 1,246; 2,102 | 8.5; 7.2; 7.6 |
| p99 at 70,000 a second, ms | Failed | 9.6; 8.1; 8.4 |
| p99 at 100,000 a second, ms | Failed | 1,239; 100; 1,979, with 7,160 failures |
| Highest rate, a second | 50,601; 56,584; 49,796 | 92,818; 99,225; 89,503 |
| Bulk job, rows a second | 29,571; 30,150; 28,361 | 33,642; 35,220; 37,119 |
| p99 with it, ms | 148; 69; 82 | 11.7; 12.2; 14.0 |
| p99 without it, ms | 8.3; 9.1; 9.0 | 12.1; 6.6; 6.7 |
| Raw point read, ns | 431; 559; 500 | 473; 464; 448 |
| Typed point read, ns | 676; 614; 688 | 745; 629; 652 |
| Raw lookup of 10 rows, ns | 2,163; 2,252; 2,186 | 2,242; 2,110; 2,018 |
| Lookup of 10 records, ns | 3,299; 3,606; 3,964 | 3,708; 3,305; 3,441 |
| `getAll` of 16 rows, ns | 3,285; 2,895; 3,556 | 2,809; 2,692; 2,647 |

Of the reads, only `getAll` lies outside the range of 0.5.0. What stands in the way of the rest is in [saturated-machines](saturated-machines.md), [peak-rate](peak-rate.md) and [first-bulk-job](first-bulk-job.md).

The saturated fleet, `fleet --mirrors 60 --warm-up-seconds 70 --seconds 40`, in three more alternated runs. The first of 0.5.0 lost too much time to compare.

| | 0.5.0 | fceefe21 |
|---|---|---|
| Time that the host withheld, s | 159, 19, 1 | 29, 1, 1 |
| p99, ms | 35,203 failed; 1,555; 1,240 | 1,272; 37; 47 |
| Leader changes | 6; 6; 0 | 0; 0; 0 |

## The release

[`time-scenario`](drivers/time-scenario) ran the commands of [the manual](../docs/performance.md#failures-and-slow-machines) on the same kind of VM. 0.5.0 was not repeated. No answer was wrong, and no read was refused.
The first two columns are 74da9e7d with [either total window](peak-rate.md#the-servers-options-and-the-total-window). The host withheld at most 3 s, except for 328 s in the run in parentheses, whose first burst failed 1,375 transactions. No other burst failed any.

| Commits resume / p99 of the worst second, ms | 2,048 | 1,024 | 33c5521d |
|---|---|---|---|
| First burst, killed | (209 / failed); 141 / 2,590; 104 / 2,042 | 119 / 1,865; 121 / 1,920; 98 / 1,642 | 100 / 1,202 |
| Second burst, paused | (424 / 1,273); 442 / 905; 441 / 752 | | 436 / 818 |
| Third burst, killed | (87 / 241); 128 / 224; 100 / 217 | | 83 / 194 |
| First burst, cut off | | | 443 / 2,185, with two leader changes |
| Burst at 25,000 a second | 300 / 1,350; 323 / 1,010; 92 / 783 | 142 / 426; 97 / 397; 132 / 579 | 118 / 673 |
| First term at 12,000 a second | 56 / 82; 59 / 90; 52 / 84 | | |

The manual's first burst and its burst at 25,000 are the last two columns; its other rows are the first and the last.

One run each, with at most 13 s withheld:

| Scenario | Commit | Result |
|---|---|---|
| `hot` | bc9979bb | 91% of one read-modify-write for each latency, and 68% at ten times the load; 2.0 and 2.3 attempts. The others' p99 was 7.6, 13.7 and, beside guarded writes, 6.2 ms, against 4.9. |
| `degraded`: p99 before, in the first 2 s, afterward | bc9979bb | Delay: follower 6.3, 8.6, 5.9; leader 5.4, 285, 5.7; mirror 5.9, 5.4, 5.3. Stalls: 4.8, 6.3, 6.0; 4.6, 428, 4.9; 4.6, 3.9, 4.5. Suspension: 4.4, 5.2, 4.1; 4.6, 88, 4.9; 3.8, 5.7, 5.0. |
| `heavy` | bc9979bb | Against 3.7 ms: slow body 118, many rows 37, large arrays 33, stalled etcd watches 17, large values 16, large increment 15, many guards 11, and 17 cases 4.7 to 8.4. |
| `deploy` | 33c5521d | The control phase already had an infinite p99. The next began at 33 to 48 ms, and passed 3 s after 10 s of restarts; 705 transactions failed. A restart took 15.5 s and downloaded nothing. |
| 20 full and 980 partial mirrors | 33c5521d | p50 3.6 and p99 182 ms, with a bound of 3.1; 36 in the partial mirrors, which took 5.8 millicores each. Nothing failed. |
