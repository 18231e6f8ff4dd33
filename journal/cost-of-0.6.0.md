# What the fixes and the restructuring of 0.6.0 cost

Several changes touch the commit or read path: the `Committer`, the transaction's states, epochs and their check on each received batch, the fingerprint in append requests,
and the one subscription. None was meant to gain speed. They were timed together, alternating with 0.5.0 on a VM with 32 AMD EPYC cores. No answer was wrong.

## Peak rate and reads, at 92c9873d

`bin/revmirror bench fleet --mirrors 8 --read-rate 1000 --rate 40000,50000,60000,70000 --warm-up-seconds 10 --seconds 8`, and
`bin/revmirror bench reads --contenders MIRROR --records 1000000 --repeats 1 --seconds 1`. This commit precedes the one subscription.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Time that the host withheld, s | 174, 8, 8 | 55, 22, 12 |
| Highest rate of any phase, a second | 39,638, 47,061, 48,946 | 45,710, 46,823, 45,805 |
| Rate of the first phase | 34,372, 43,920, 44,179 | 36,489, 36,828, 40,476 |
| Raw point read, ns | 492, 470, 489 | 479, 466, 472 |
| Raw lookup of 10 rows, ns | 2,504, 2,617, 2,209 | 2,148, 2,309, 2,351 |
| Lookup of 10 records, ns | 3,857, 4,543, 3,867 | 3,720, 4,148, 3,988 |
| `getAll` of 16 rows, ns | 3,377, 2,863, 3,121 | 3,129, 3,719, 3,707 |

The first run of 0.5.0 compares nothing. Against its other two, the peak is 1 to 6% lower, and the first phase, which follows a warm-up of only 10 s, is 8 to 17% lower.
The cause was not examined.

## Burst and fleet, at d329b7f7

`bin/revmirror bench failover --burst --mirrors 40 --records 500000 --read-rate 15000 --warm-up-seconds 40 --seconds 21`, and
`bin/revmirror bench fleet --mirrors 60 --warm-up-seconds 70 --seconds 40`:

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Time that the host withheld, s | 96, 3, 2 | 38, 1, 1 |
| Burst: failed transactions | 69,841, 63,088, 73,394 | 73,445, 64,951, 72,988 |
| Burst: p99 before it, ms | 10.7, 8.3, 8.3 | 9.0, 8.5, 7.9 |
| Burst: commits resume after, s | 3.6, 3.3, 2.7 | 2.6, 2.2, 4.1 |
| Fleet: failed transactions | 16,203, 4,652, 273 | 5,753, 0, 0 |
| Fleet: p99, ms | Failed, failed, 2,332 | Failed, 1,258, 1,485 |

Both versions collapse in the burst, and saturate the machine with 60 mirrors.
