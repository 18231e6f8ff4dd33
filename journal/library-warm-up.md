# The library warms itself

## Problem

In a fleet's first burst the mirrors' optimizing compilers (C2) took 18 to 22 of 32 cores for 6 to 13 s, and starved the nodes. At 150 transactions a second,
a mirror has run about 4,500 when the burst of `bench failover --burst` begins. C2's threshold is 5,000 calls, so 40 JVMs compiled the whole commit path in the same second.

A flight recording of two mirrors at that rate shows what they compiled (`jdk.Compilation` and `jdk.Deoptimization`; `DeoptimizationTable` lists the traps):

| Compiled in the burst, by the outermost method | ms for each mirror |
|---|---|
| `client.internal.transaction` | 1,660 |
| `client.internal.commit` | 1,220 |
| The rest of the client, and the protocol | 980 |
| Netty and the JDK | 630 |
| The harness | 350 |
| The engine | 220 |
| The first compiler | 140 |

Most of it was the same code several times: `runAsync`, `start`, `runBody` and `BodyRunner.runBody` each inlined the others, as did four methods that send a request.
Branches that the burst took for the first time discarded another 2.1 s of code.

## First try: a thorough warm-up made it worse

In b97ba317, a private mirror ran 20,000 transactions, bulk commits and failovers against a stub with a real engine and index. In two mirrors, the burst's compile time fell from 5.2 to 0.6 s.
But it cost 22 s of processor time in each JVM. Forty of them saturated the machine, and the fleet collapsed before the burst had begun:
73,000 to 156,000 failures in five runs, against 74,000 without it. **On a shared machine the total counts, not only when it is spent.**

## Less to compile

The warm-up alone in a new JVM (`WarmUpCost`, in the tests of `client`), one run each. C2 is the processor time of its threads.

| Variant | C2, s | Whole process, s |
|---|---|---|
| The thorough warm-up | 16.1 | 29.3 |
| The same with `NativeMemory` not inlined | 16.3 | 29.3 |
| The same with the clock and two record methods not inlined | 15.0 | 28.4 |
| 7,500 transactions, whose writes the stub drops; no query after a write | 10.7 | 18.2 |
| That with client and protocol methods of over 35 bytes not inlined | 6.7 | 13.9 |
| That for the engine too, from 35 and from 70 bytes | 6.7, 6.9 | 14.3, 14.2 |
| Bound: `-XX:FreqInlineSize=35`, which covers Netty and the JDK | 3.7 | 12.2 |
| Bound: no C2 | 0.5 | 11.4 |

The foreign memory API makes over half of what C2 parses, and we took it for the cause again. It is not.

| Way to limit inlining | Verdict |
|---|---|
| `DontInline` | The JVM honors it only in the JDK's classes. |
| Compiler directives through the diagnostic MBean | Rejected: a library must not reconfigure its host's JVM. |
| A call through a method handle or a megamorphic interface | Rejected on paper: each wrapper is one more copy of its target. |
| **Unreachable code that takes a method past 325 bytes** | Chosen: `.mvn/InliningLimiter.java`, for methods of over 60 bytes on the commit and apply paths. The read path needs inlining to avoid allocations. |

## The warm-up

| Choice | Reason |
|---|---|
| Real sockets on loopback, and the public API | A second `Connection` or `Environment` would enter the type profiles, and Netty's branches discarded 0.9 s in the burst. |
| Four classes of transaction body | With one, the application's first body would discard the compiled path. |
| It starts 2 s after the first commit | Readers and short programs pay nothing, and the application's own types are in the profiles before C2 reads them. |
| A random pace in each JVM | Mirrors that start together otherwise compile together. |
| No large batches | They were most of the engine's share in the first try, and real data discarded that code again. |

## Result

`journal/drivers/time-mirror-compilers failover --burst --mirrors 40 --records 500000 --read-rate 15000 --warm-up-seconds 40 --seconds 21`, on 32 cores. All runs have
the inlining limit, the nodes' [AOT cache](aot-cache.md) and windows that are sized by latency. None failed a transaction. The burst is seconds 6 to 9.

| Warm-up | Host withheld, s | Most C2 cores in the burst | Resumed, ms | p50, ms | p99 of seconds 6 to 12, ms |
|---|---|---|---|---|---|
| Yes | 55 | 4 | 97 | 9.6 | 709, 1,514, 2,032, 1,873, 1,257, 181, 6 |
| No | 17 | 9 | 369 | 266 | 1,884, 3,722, 5,063, 5,146, 4,895, 3,974, 3,049 |
| Yes, and nodes with `AOTCompileEagerly` | 1 | 8 | 133 | 9.5 | 934, 1,982, 2,121, 1,700, 970, 61, 11 |
| Yes | 1 | 6 | 167 | 5.6 | 812, 1,355, 1,774, 1,307, 570, 10, 6 |

The warm-up raises C2 to 20 cores for a few seconds at the start of the load. The inlining limit was not timed alone on 32 cores.

## A deploy

The worst part of `bench deploy` was each new process's first second, in which its first transactions load classes and link call sites. So a mirror that is still loading
after 0.5 s runs one round meanwhile. One run each on four contended cores, with nodes on the first compiler only:
`bench deploy --mirrors 2 --groups 2 --interval-seconds 9 --rate 200 --records 100000 --read-rate 15000 --warm-up-seconds 12 --seconds 18`.

| p99, ms | Control | Whole phase | Worst second after each restart |
|---|---|---|---|
| Without that round | 81 | 258 | 390, 371 |
| With it | 48 | 78 | 137, 145 |

**On a saturated machine the target is missed.** `bench deploy --mirrors 60 --warm-up-seconds 60 --seconds 30` ran once at 3167bd66, on 32 cores whose host withheld 7 s.
Its control phase already failed 21,502 transactions, with a p50 of 116 ms, probably because of [the cache's snapshots](mirror-cache.md#small-copies-of-a-busy-store). The 20 restarts then failed 3,825, and the p99 rose from 38 ms to 9 s within 15 s. A restart took
14.9 s on average, and downloaded nothing. No read was refused, no answer was wrong and the leader stayed. The run used 30 of the 32 cores on average. It was not repeated
without the warm-up, so whether that helps or harms there is unknown.

## What it costs elsewhere

| Case | Without | With |
|---|---|---|
| A program that connects to an empty store, puts a row and closes; four runs: whole time in ms | 1,169, 1,143, 873, 1,087 | 1,079, 1,077, 1,126, 1,391 |
| Point read p50 in the runs on 32 cores, µs | 1.01 | 1.04, 0.91, 0.92 |
| `ApplyBenchmark 500000 fleet:2:5:1,insert:312:1:1,lookup` and the inlining limit, µs | 1.37, 3.03, 3.26 | 1.40, 3.05, 3.40 |

In the slowest of the short runs the load had taken over 0.5 s, and `close()` waited 175 ms for the round.
