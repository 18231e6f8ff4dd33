# T1 and T2 on one machine, beside etcd

Both targets are missed on the Local set-up: five nodes, 60 mirrors and 1 million records on an
otherwise idle VM with 32 vCPUs (AMD EPYC). The floor of a commit in the T1 runs was 0.7-0.8 ms. No run
had a wrong answer, a refused read or a reload. A pilot ran once at commit 2f8ac80, and the three main
runs at 5e6efc8, alternating with etcd 3.5.16.

## T1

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

## T2, with a tenth of the reads

```sh
OPTIONS="--mirrors 60 --read-rate 15000 --seconds 10 --warm-up-seconds 30"
bin/revmirror bench fleet $OPTIONS --rate 3000,4000,6000,7000,8000
bin/revmirror bench fleet $OPTIONS --rate 1000,500,750,1000 --target etcd
```

| System | Rate | p99 of the three runs (ms) | Pilot's p99 (ms) |
|---|---|---|---|
| Revmirror | first phase: 3,000 (pilot 2,000) | 31.0 / 24.1 / 25.1 | 23.9 |
| | 4,000 | 8.1 / 7.8 / 7.6 | |
| | 6,000 | 16.0 / 16.0 / 21.1 | 11.1 |
| | 7,000 | 169 / 40.3 / 39.3 | |
| | 8,000 | 11.9 / 29.2 / 84.1 | |
| | 10,000 | | infinite; 7,848 committed a second |
| etcd | first phase: 1,000 (pilot 250) | 315 / 306 / 318 | 224 |
| | 500 | 14.1 / 13.3 / 12.3 | 15.3 |
| | 750 | 18.5 / 16.5 / 16.9 | |
| | 1,000 | 22.4 / 18.5 / 19.4 | 23.9 |
| | 2,000 | | 258 |
| | 4,000 | | infinite; 1,508 committed a second |

Neither system's mirrors had warmed up in the first phases. [A later measurement](local-capacity-2.md) has the plot.

Capacity was 8,000 / 6,000 / 4,000 against etcd's 750 / 1,000 / 1,000: six times by the medians, where
the target is ten times and 25,000. The ratio is rough. Phases lasted 10 s, no rate between 1,000 and
2,000 was tried for etcd, and only one tuning of etcd was run. The phase at 7,000 cost the mirrors more
CPU than the one at 8,000 in every run; JIT compilation is the suspect, but that was not checked. At
10,000 the mirrors used 24 cores and the store 3.2, so the limit on one machine is the mirrors' CPU.
