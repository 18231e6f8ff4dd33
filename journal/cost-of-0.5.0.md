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

The same command at 631e438d, which adds the term of a floor, the commit hint, partial messages and shared cooldowns. The p99 is `p99_floors` times `floor_ms`.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Transaction p99, ms | 7.1, 5.8, 5.5 | 6.1, 5.5, 5.7 |
| Cores of a mirror for 50,000 raw reads a second | 0.062, 0.059, 0.053 | 0.064, 0.056, 0.054 |

The same command at e6127eae, which adds the record of etcd deletes, renumbering, lazy index keys, idle sessions and the client's completion threads:

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Transaction p50, ms | 1.87, 2.09, 1.89 | 1.93, 2.04, 1.87 |
| Transaction p99, ms | 6.7, 6.8, 5.9 | 6.5, 6.4, 5.8 |

The same command at 294671db, which adds streaming scans after a write, empty index ranges and the bound by free space. No answer was wrong.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Transaction p50, ms | 1.76, 1.83, 1.80 | 1.92, 1.90, 1.78 |
| Transaction p99, ms | 6.6, 6.1, 5.8 | 6.1, 6.4, 5.7 |

`bin/revmirror bench reads --contenders MIRROR --records 1000000 --repeats 1 --seconds 1`, at dbad8cbe, in µs:

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Raw point read | 0.57, 1.89, 0.48 | 0.47, 0.69, 0.68 |
| Raw lookup of 10 rows | 2.21, 2.24, 2.23 | 2.40, 2.42, 2.57 |
| Point read of a record | 0.69, 0.63, 0.63 | 0.64, 0.70, 0.73 |
| Lookup of 10 records | 3.76, 3.61, 3.51 | 3.91, 3.67, 4.10 |

Lookups took about 8% longer, raw ones too; the cause was not examined. Point reads vary too much to tell.

The same command at ae861874, where each read of a row passes through [`Pin.runAccess`](bug-stack-overflow-pins-memory.md):

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Raw point read | 0.50, 0.56, 0.55 | 0.49, 0.68, 0.62 |
| Raw lookup of 10 rows | 2.13, 2.22, 2.29 | 2.54, 2.95, 3.30 |
| Point read of a record | 0.66, 0.66, 0.69 | 0.72, 0.99, 1.08 |
| Lookup of 10 records | 3.32, 3.97, 4.19 | 3.83, 4.86, 4.74 |
| Permission check | 5.61, 5.68, 5.52 | 6.68, 6.30, 9.61 |

The medians are 12 to 50% higher. That fix was not timed alone.
