# The cost of reads in a fleet, and T4

## Problem

Reader threads took 15.7 of 32 cores under T1 ([the runs](#the-fleet-of-010-on-one-machine)): 260 ms of CPU a second in each mirror,
or 1.75 µs a read. The aim was half. **It was missed**: the threads now take about a tenth less, mostly in the generator.

Other work loaded the machine throughout, and separate runs differed by 15%. So variants ran side by side in one
`bench fleet --listen`, three mirrors each and 15 to 18 on 8 cores. Figures are the reader threads' CPU, in ms a second.

## Roofline

A C program made only the workload's memory accesses, clock reads and 1,000 wake-ups a second, in 15 processes on the same
cores. A point read was a slot and four lines of a row; a lookup was two branches, a leaf, 8 id entries and 8 rows. It took
**115 to 129 ms**, of which wake-ups were 20. Half of 260 is therefore the floor of this layout, before any hashing,
searching, copying or allocation.

| Dependent step in C, huge pages (ns) | 16 MB | 240 MB | 3.6 GB |
|---|---|---|---|
| One line | 132 | 195 | 297 |
| 4 adjacent lines | 154 | 226 | 333 |
| 16 adjacent lines | 159 | 286 | 405 |
| 4 lines at each of 8 addresses | 254 | 372 | 534 |

The profile agrees. Waiting for memory is half: slots 11%, rows 19%, tree nodes 14%, id entries 5%. The generator was 12%,
atomics 6%, clocks 5% and wake-ups 2 to 9%.

## Changes

| Where | Change | Before | After |
|---|---|---|---|
| Generator | Zipf sampling by multiplication, hexadecimal digits from a table | 247, 249, 255 | 235, 237, 238 |
| Generator | A tick of 2 ms, not 1 | 255, 259, 264 | 230, 231, 233 |
| Product | A raw `get` copies only the value; a short lookup descends once | 235, 237, 238 | 217, 228, 236 |
| Product | Always prefetch four lines of a row | 254, 262, 285 | 248, 257, 257 |
| Both | All of these, in a later run | 249, 252, 252 | 222, 223, 226 |

The total is less than the sum of its parts, and the product's share is within the noise of this method. In the last run,
removing the single descent changed nothing (220, 221, 225); it stays for its gain at 20 million rows, below.

The longer tick issues the same reads, each through its own view. It saves wake-ups and the reloading of code and roots, and
makes the reported propagation up to 1 ms more pessimistic. A tick of 4 ms took 215, 218 and 223, but would hold a core for
almost a millisecond at a time.

## T4, at 20 million rows

Contenders ran in one JVM with `-Xmn256m`, each in its own class loader, in alternating slices of 3,000 of the operations of
`bench reads`. Each figure is the median of 21 slices, in ns.

| Run | Contender | Uniform point read | Lookup of 10 | Count |
|---|---|---|---|---|
| 1 | 0.1.0 | 1,014, 1,006, 1,029 | 3,754, 3,618, 3,723 | 1,333, 1,166, 1,192 |
| 1 | This version | 978, 987, 985 | 3,615, 3,463, 3,490 | 1,384, 1,230, 1,280 |
| 1 | The same without the single descent | 970, 952, 974 | 3,788, 3,559, 3,635 | 1,428, 1,238, 1,269 |
| 2 | Mirror | 927, 951, 982 | 3,155, 2,971, 3,484 | |
| 2 | `ConcurrentHashMap` | 1,231, 1,278, 1,326 | | |
| 2 | CQEngine | 1,876, 1,898, 1,963 | 6,166, 5,753, 6,576 | |

Lookups gained 2 to 9% in three comparisons. Point reads were 3% faster in two and 3% slower in one. Counts lost about 5%,
and the cause was not found; the order of the two descents is not it.

A point read is 1.34 times as fast as the map's (target 1.5), and a lookup 1.9 times as fast as CQEngine's (target 2). The
earlier ratios of 1.0 and 1.5 came from another machine and a default heap, so the difference is not the product's gain. A
default heap keeps growing during a trial, and its page faults were 7% of a lookup. Two misses are 70% of a point read and the
two clock reads 11%.

## What did not help

| Attempt | Result |
|---|---|
| Copy a lookup's rows under one guarded access | No gain, cold or at 20 million rows. The time on the atomic moved to the copies |
| Copy short keys word by word; prefetch the slot's next line | No gain |
| Huge pages and compact headers for the heap | 1 to 4%, close to the noise |
| A young generation of 4 MB, to keep allocation in the cache | Readers 4% faster, but 45 ms more collection |
| Allocate garbage before a trial, to pretouch the heap | Slower in its one run, probably because the heap grew further |
| A coarse clock, which would let consecutive reads overlap | Not built: it lags after a pause of the machine, which breaks P8 |

One run reported 5,971 wrong lookups. A temporary switch for these comparisons, never committed, scanned in reverse in
three of the mirrors.

## Other operations

A get of a 1 MiB value had been timed at 6 ms. That is the heap's page faults. With `-Xms2g -XX:+AlwaysPreTouch`, one run of
`bench operations` took 127 µs for a get and 1.2 ms for a lookup of 10, against 414 µs and 48 ms with a default heap.
With keys that share 1,000 bytes, a lookup of 10 takes 6.7 µs under both settings, for seven times the usual bytes.

## The fleet of 0.1.0 on one machine

These runs showed the problem. They used the Local [set-up](targets.md#set-ups) on an otherwise idle VM, with a floor of 0.7-0.8 ms: a pilot at 2f8ac80, and three runs
at 5e6efc8. None had a wrong answer, a refused read or a reload.

```sh
bin/revmirror bench fleet --mirrors 60 --seconds 20 --warm-up-seconds 120
```

| | Pilot: 60 s warm-up, 30 s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Committed a second | 5,852 | 6,072 | 5,975 | 5,975 |
| p50 (ms) | 31.2 | 15.7 | 8.0 | 6.2 |
| p99 (ms); target 5 | infinite | 2,387 | 32.2 | 23.8 |
| Propagation p99 (ms); target 20 | 179 | 33.9 | 30.1 | 26.3 |
| Attempts for each commit | 1.33 | 1.22 | 1.12 | 1.10 |
| Failed transactions | 6,088 | 0 | 0 | 0 |
| Reads a second (millions) | 8.9 | 9.0 | 9.0 | 9.0 |
| Point read p99 (µs) | 1.8 | 2.2 | 2.2 | 2.2 |
| Cores: reader threads | 14.7 | 15.7 | 15.8 | 15.7 |
| Cores: mirrors' event loops | 5.4 | 5.8 | 5.8 | 5.6 |
| Cores: mirrors' C2 compilers | 3.7 | 0.3 | 0.3 | 0.3 |
| Cores: store | 2.7 | 2.9 | 3.3 | 3.6 |

Only the pilot has the warm-up of [the baseline](baseline.md), which committed 3,675 a second. It showed
that the guess of 60 s for 60 JVMs to finish compiling was wrong, so the main runs waited twice as
long. They differ from the pilot in both commit and warm-up; the two effects were not separated. In
run 1 and the sweep after it, the vCPUs waited 54 s for their host, against 2-4 s in the others.

About 27 of the 32 vCPUs are busy, and reads take over half of that. The likely cause of the tail is
that each thread hand-off of a commit waits for a core; run-queue delay was not measured. A profile of
the reader thread is dominated by the first loads of hash slots, rows and tree nodes.

## Single runs of the releases

| Version | Case | Commit | Runs or phases |
|---|---|---|---|
| 0.1.0 | T5, cores to follow | 2e3ceee | 0.128 / 0.113 / 0.133 |
| 0.2.0 | T4, point read against the map | 547f780 | 1.19 / 0.97 / 1.22; lookups against CQEngine 1.64 / 1.99 / 2.38 |
| 0.2.0 | T5, cores to follow | 926eec4 | 0.093 / 0.087 / 0.093; 0.20 at 25,000 |

The passive mirrors of 0.2.0 grew from 4,555 to 4,651 MB. Packed tree nodes that split after the load are a plausible cause; it was not checked.
