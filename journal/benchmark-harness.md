# A benchmark that measures what users get

## Problem

Workers ran with the serial collector and six compiler options that no application has. A result could not say whether a delay
or a busy core belonged to the product, the harness or the machine. Two versions were measured by two harnesses. No scenario had
an expensive client or a slow machine.

## The harness's CPU time: reported, but not reduced

Other work loaded the machine throughout, so these are single runs that size the parts, not results. One mirror, 1 million
records and 100 transactions a second, in cores
(`bench fleet --mirrors 1 --rate 100 --seconds 10 --warm-up-seconds 15`, with every batch timed):

| Reads a second | Process | Harness | Product | Of that, reads | Compiler and collector |
|---|---|---|---|---|---|
| 150,000 | 0.427 | 0.057 | 0.287 | 0.189 | 0.083 |
| 0 | 0.210 | 0.043 | 0.116 | 0.001 | 0.051 |

The guess was that the generator is a large part. It is 0.014 core. Most of the harness's time remains without any read: about
625 wake-ups a second, 500 of them the ticks of the reader. A longer tick would make reads burstier and propagation coarser, which
changes the workload, for about 0.01 core ([fleet reads](fleet-reads.md)).

The second guess was that drawing a tick's inputs in one loop would be faster, besides separating the two times. It was slower.
Load threads of three mirrors, in ms a second, all on the product of 0.2.0; the rows of a run ran side by side:

| Run | Harness | JVM options | Load threads |
|---|---|---|---|
| 1 | 0.2.0 | Those of 0.2.0 | 220, 221, 233 |
| 1 | Inputs drawn first in every tick, with the echo | Those of 0.2.0 | 238, 238, 239 |
| 1 | The same | Default | 238, 239, 239 |
| 2 | 0.2.0 | Those of 0.2.0 | 212, 218, 227 |
| 2 | Inputs drawn first in one tick of 17, with the echo (chosen) | Those of 0.2.0 | 217, 218, 227 |

The driver takes an installation and further options, such as `--installation` and `--worker-jvm-option`:

```bash
measure() {
  "$1/bin/revmirror" bench fleet --mirrors 3 --records 300000 --rate 300 --warm-up-seconds 15 --seconds 50 "${@:2}" >/dev/null 2>&1 &
  local root=$!
  read_ticks() {
    for worker in $(pgrep -P "$root,$(pgrep -d, -P $root)" -f WorkerMain); do
      cat /proc/"$worker"/task/*/stat | awk '$2 ~ /^\(bench-/ {ticks += $14 + $15} END {print ticks}'
    done
  }
  sleep 55; before=$(read_ticks); sleep 10
  paste <(echo "$before") <(read_ticks) | awk '{printf "%d ", $2 - $1} END {print ""}'
  kill $root; wait $root
}
```

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| One harness for two versions | Restart the harness with the other installation's jars first on the class path. Nodes and workers inherit it. The harness can then call only what both versions have. | Copying the module into the old checkout needs a build for each comparison. |
| Network faults on one machine | Proxies in the coordinator, which emulate loss as a held stream | `netem` needs privileges or a network namespace, and the test kernel does not have it. |
| Suspension | `kill(2)` through the foreign function API | A shell for each signal, as before, would start 40 processes a second. |
| A slow disk | A Java agent that delays `FileChannel.force`, so not for etcd | Cgroup limits need privileges. A server option would put a fault into the product, and 0.2.0 lacks it. |
| The final comparison | One lookup for each entry, and each index's total count | One scan of an index misses a member that is in an adjacent entry. |
| The control of `hot` and `heavy` | The lower p99 of a phase at the start and one at the end | With only the first, which has the least compiled code, a short run gave harmless cases ratios of 0.2 to 0.4. |
| The calibration of `hot` | One transaction at a time in the whole fleet | 50 Poisson arrivals a second already queue when one takes 10 ms. |
| A delete of wide rows as a repeated request | Two cases: one restores the rows, and one fails a guard after the writes | A plain repeated delete finds no rows the second time. |

A job larger than the nodes' memory is not a case of `heavy`: a quota refuses the other clients' growing writes by design.
