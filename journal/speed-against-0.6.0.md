# Speed against 0.6.0 on one machine

0.6.0 (929d9bf1) and 05b9079d, alternated three times on a VM with 32 AMD EPYC cores, each with a trained AOT cache. The host withheld at most 7 s from any command, and no answer was wrong.
That commit has all the speed work of 0.7.0, but the window of [design `b`](admission-by-backlog.md), which was then replaced. Times are in ms.

```sh
bin/revmirror bench failover --burst --mirrors 40 --records 500000 --read-rate 15000 --warm-up-seconds 40 --seconds 21
bin/revmirror bench fleet --mirrors 8 --read-rate 1000 --rate 70000,90000,120000,160000 --warm-up-seconds 15 --seconds 8
bin/revmirror bench bulk --mirrors 30 --read-rate 15000 --records 500000 --seconds 12 --warm-up-seconds 30 --cases none,load
```

| | 0.6.0 | 05b9079d |
|---|---|---|
| Burst: p99; nothing failed | 776; 1,719; 1,343 | **1,391; 2,697; 2,659** |
| Burst: the worst second's p99 | 1,053; 2,198; 1,828 | **2,055; 3,622; 3,282** |
| p99 at 70,000 a second | 13.3; 10.4; 11.3 | 11.5; 10.1; 9.3 |
| p99 at 90,000 | 15.5; 31.3; 18.1 | 17.2; 12.4; 13.6 |
| Committed of 120,000 | 105,101; 106,276; 104,938 | 113,779; 117,425; 118,044 |
| p99 and failures at that rate | 1,549 and 4,389; 1,296 and 0; 1,380 and 192 | 881; 541; 444, and no failure |
| Committed of 160,000 | 109,861; 106,507; 111,833 | 116,811; 118,046; 118,185 |
| Propagation p99 at that rate | 20; 22; 24 | 33; 24; 57 |
| Bulk rows a second | 39,372; 39,130; 38,605 | 44,927; 44,732; 48,353 |
| p99 during the job, against 6.7 to 7.0 without | 16.0; 10.4; 11.2 | 9.9; 10.0; 13.4 |

The peak rose by 7%, the bulk rate by 15%, and the capacity is 90,000 in all three runs. The burst became twice as slow, which is one reason why `b` was replaced.
