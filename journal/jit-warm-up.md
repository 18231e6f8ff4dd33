# Why a mirror takes two minutes to compile

## Problem

After 60 s, the C2 compilers of 60 mirrors still took 3.7 cores ([the pilot run](fleet-reads.md#the-fleet-of-010-on-one-machine)). The guess was the
foreign memory API, whose every access inlines a chain of method handles.

That guess was wrong. With `Unsafe` in its place, C2 had used 8.8 and 11.2 s after 45 s of load, against 8.8 and 10.8 s. A
compilation log was flat: of 14.5 s, the engine had a third, and no method more than 0.6 s. Two other causes fit:

- The same callees are compiled again inside each caller that becomes hot.
- A mirror runs 100 transactions a second, so that path reaches C2's thresholds of 5,000 to 15,000 calls after 50 to 150 s.

## Options

Variants ran side by side in one fleet, two mirrors each. Seconds of C2 after 45 s:

| JVM options | C2 | Readers and event loop |
|---|---|---|
| Default | 8.8, 10.8 | |
| `FreqInlineSize=60` | 4.7, 4.8 | 3% slower |
| `InlineSmallCode=700` | 6.2, 8.3 | 4% faster |
| `MaxInlineLevel=5` | 8.4, 8.5 | 23% slower |
| No speculative traps | 8.6, 9.0 | 9% slower |
| Fewer loop optimizations | 8.6, 8.6 | Equal |

CPU in ms a second, from 55 to 70 s after the load began:

| JVM options | C2 | Event loop | Transactions | Readers |
|---|---|---|---|---|
| Default | 85, 99 | 95, 98 | 10, 10 | 141, 147 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 24, 27 | 99, 105 | 10, 11 | 144, 151 |
| Also C2 thresholds of 1,000, 200 and 3,000 (chosen) | 12, 12 | 80, 80 | 6, 7 | 134, 139 |

The benchmark's workers use the last line. A library cannot set these options, so an application gains only if it passes
them itself.
