# The rate of the fault test

## Problem

The audit should run at 6,000 saved transactions a second and near capacity. On 8-core VMs it saved about 2,000, and it
reported only what it offered. It now prints the saved rate for every second, and for the second before each fault.

## What limits it

Each figure is from one run.

| Suspect | Measurement | Result |
|---|---|---|
| The faults | Four are active at all times, and some remove the majority. | `--fault-delay-seconds` lets the rate recover. |
| Cores | Without faults, 4 cores saved 2,240 a second: 60% of the CPU went to the nodes, 35% to the clients and 5% to the proxies. | A high rate needs a large machine. |
| Proxies | 1.5 of 32 cores at 11,000 a second | Unchanged |
| Recording | 16% of a mirror's CPU | Unchanged |
| libfaketime | `nanoTime` takes 40 ns instead of 31 on one thread, and 126 instead of 36 on two. | `--no-clock-steps` near capacity |
| The hot group | It gets 2% of the rate, and its transactions hold some of a process's 256 slots while they wait. Not measured by itself. | `--key-space-scale` |
| Clients without the optimizing compiler | With it, each new mirror compiles on 0.7 cores for 10 to 20 s. Its gain was not measured by itself. | `--optimize-clients`, off by default |
| The checker | 100 s on one core and 10 GB resident for 1 million commits and 0.7 million refusals | Events are grouped by class once: a median of 1.14 s instead of 1.46 for 145,552 events in six warm timings each, and no gain in the three cold ones. Transparent huge pages gained nothing clear. |

## The product was the limit

Wrong guess: the harness would be. With 32 cores and 27,600 offered, seed 900 passed with 8 faults, but saved a median of
11,238 a second while ten cores were idle. The leader refused 604,832 of 1.67 million transactions as `OVERLOADED`.

A profile put 46% of its core thread in `ChangeRing.findInSpace`. A transaction that read a key range walked every row
change since its read revision, so a queue made reads older, and older reads made the queue longer. The conflict window
now first looks up the last change under the range's prefix (c412685).

One run offered 6,000 a second on two cores. It saved 364 a second, and failed because an index build made no progress
for 90 s. That was before index builds got half of the bulk rate (907ff25).
