# What the fixes of 0.5.0 cost

Several fixes touch the commit or read path: the checks of revoked identities, catalog reads and range deletions on the leader, escalated leases, the encoding
of session outcomes, and the client's window. They were timed together, alternating with 0.4.0 on an otherwise idle VM with 32 AMD EPYC cores, three times each.

`bin/revmirror bench fleet --mirrors 8 --records 200000 --rate 6000 --read-rate 50000 --warm-up-seconds 30 --seconds 20`, at 041cf6c1:

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Transaction p50, ms | 1.70, 1.83, 1.90 | 1.80, 1.76, 1.84 |
| Transaction p99, ms | 6.4, 5.7, 6.0 | 5.9, 5.8, 6.0 |
| Cores of a mirror for 50,000 raw reads a second | 0.054, 0.061, 0.063 | 0.060, 0.057, 0.063 |

No difference shows, and no answer was wrong. The workload records its read revision without `getRevision()`, which now costs a writing body a round trip.
The peak rate and the etcd API were not timed.
