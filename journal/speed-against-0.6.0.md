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

## The burst with the final window

The same command, alternated four times with the product of 83289bb4, which has design `d`. Seven of the eight runs lost over 100 s to the host, and compare nothing. No answer was wrong.

| | 0.6.0 | `d` |
|---|---|---|
| Time that the host withheld, s | 365; 135; 566; 228 | 165; 458; 501; **4** |
| Failed transactions | 5,819; 0; 21,825; 0 | 0; 18,004; 16,043; **0** |
| The worst second's p99 | failed; 1,549; failed; 2,311 | 1,686; failed; failed; **1,399** |

A repetition on a quiet host, which withheld at most 24 s, failed nothing. **The burst is as slow as that of 0.6.0.**

| | 0.6.0 | 83289bb4 |
|---|---|---|
| p99 | 1,343; 824; 1,189 | 1,495; 935; 1,066 |
| The worst second's p99 | 1,853; 1,168; 1,628 | 1,878; 1,365; 1,546 |

The peak rate and the bulk job were not timed again with `d`.
