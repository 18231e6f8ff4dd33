# The cost of each client operation

## Survey

One run of `bench operations --nodes 3 --operation-millis 150`, shortly before the `baseline` tag. Other work kept the
load average of the 32 cores near 50, so these figures only rank the outliers, and anything that crosses a socket is
inflated. No answer was wrong.

| Shape | Rows | Get (µs) | Scan 10 (µs) | Find 10 (µs) | Count (µs) | Bulk put (rows/s) | Bytes a row |
|---|---|---|---|---|---|---|---|
| `ascending_keys` | 1,000,000 | 1.3 | 4.7 | 4.4 | 1.3 | 104,319 | 301 |
| `long_keys` | 100,000 | 1.6 | 19.1 | 12.7 | 0.5 | 15,027 | 2,055 |
| `binary_keys` | 1,000,000 | 0.9 | 4.5 | 3.0 | 1.0 | 61,858 | 268 |
| `empty_values` | 1,000,000 | 0.6 | 4.5 | none | none | 183,479 | 100 |
| `largest_values` | 200 | 151 | 1,269 | 6,637 | 0.3 | 51 | 2,013,921 |
| `single_member_entries` | 1,000,000 | 0.8 | 5.2 | 2.6 | 1.6 | 62,570 | 251 |
| `single_entry` | 1,000,000 | 1.0 | 5.3 | 1.7 | 0.7 | 66,782 | 285 |
| `many_indexes` | 100,000 | 0.6 | 4.3 | 2.5 | 0.4 | 37,334 | 524 |
| `mostly_deleted` | 100,000 | 0.6 | 4.4 | 2.2 | 0.8 | 62,028 | 2,684 |

A count or a page costs no more on an entry with a million members than on one with ten. The outliers grow with the bytes
copied (long keys, 1 MiB values), except memory: reserved memory was not returned after a mass delete.

## The client's share of a mirror read

A throwaway loop on 1,024 cache-resident rows, in thread CPU time, best of 25 rounds:

| Call | Time (ns) | Allocated (bytes) |
|---|---|---|
| One `CLOCK_BOOTTIME` read | 35 | 32 |
| `read` with an empty callback | 97 | 192 |
| `read` of one raw row | 155 | 384 |
| The same through a table with a `String` key | 165 | 464 |
| The same, decoded to a record | 513 | 1,581 |

The guess was that wrapper objects and `Optional` would dominate. They do not: the two clock reads that P8 needs are 70 of
the 97 ns. A coarse clock would be cheaper, but Linux has none that counts a suspend and ignores steps. Dropping the first
check would let a callback act on stale data before its result is refused. Both checks stay.

## Scans on a `StoreClient`

A scan requested the next page only after the application had consumed the current one, so node and client took turns
idling. It now requests the next page first. Million rows a second, 500,000 rows on one in-process node, median of 11
scans in each of three alternating runs on the loaded machine:

| Rows | Before | After |
|---|---|---|
| Decoded to records | 0.85, 0.87, 0.88 | 1.31, 1.26, 1.29 |
| Raw, with an empty callback | 1.80, 1.85, 1.80 | 1.90, 1.83, 1.87 |

The cost is a second page in memory.

## Not done

An index query or count guard on a `StoreClient` takes one extra round trip, for the catalog. A cached catalog would save
it, but needs a retry path for a dropped and recreated index in both reads and commits.

## The survey of 0.1.0

One run each on an 8-vCPU VM, at aa9aca4 like T4, and with a pretouched heap at 2e3ceee. `operations` times every public call on nine data shapes; these are some of its results, in µs.

| Shape | Mirror get | Lookup of 10 | Fresh get | Put | `StoreClient` get | Bulk rows/s |
|---|---|---|---|---|---|---|
| Ascending keys | 1.3 | 4.4 | 1,690 | 4,330 | 1,178 | 55,400 |
| Long common prefixes | 1.5 | 16.1 | 1,409 | 3,345 | 855 | 13,800 |
| Random binary keys | 1.1 | 4.5 | 1,202 | 3,395 | 1,420 | 52,100 |
| One entry of a million rows | 0.8 | 2.3 | 1,059 | 3,416 | 796 | 71,600 |
| 1 MiB values | 6,004 | 42,527 | 4,770 | 45,024 | 2,150 | 17 |

The gets of 1 MiB are mostly page faults of a growing heap; with a pretouched heap one takes 127 µs.
