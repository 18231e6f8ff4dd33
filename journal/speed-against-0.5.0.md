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
