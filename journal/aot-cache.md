# The nodes' AOT cache

## Problem

In a node's first term at 12,000 transactions a second, the slowest commit took 850 ms (median of 12 terms). The [warm-up](failover.md) covers only the commit
pipeline, and its compiled code is discarded at the first branch that it has not taken. JDK 25's AOT cache holds linked classes and method profiles, but no compiled code.

| Prototype, on ten shared cores | Terms | Slowest commit, median ms (range) |
|---|---|---|
| The warm-up alone | 12 | 848 (124-3,024) |
| Followers replay real traffic | 4 | 437 (210-1,428) |
| A private cluster at each start | 4 | 530 (171-807) |
| A cache without the warm-up | 8 | 1,019 (682-2,420) |
| **A cache trained on `fleet`, with the warm-up** | 8 | 90 (52-170) |
| The same with the experimental `AOTCompileEagerly` | 4 | 42 (30-234) |
| Eager, trained in one JVM for 4 s | 4 | 606 |

## Decisions

| Question | Choice | Reason |
|---|---|---|
| Which command? | `archive-classes` also trains. | Installation scripts already call it. |
| When does a checkout train? | Before `bench` and `fault-test`, on eight cores or more | Training took 85 s on four contended cores and over 3 minutes on starved ones, and a build 26 s on sixteen. Training in the background would disturb the command that caused the build. |
| How do local nodes start? | Through the launcher script | They had a command line of their own, which lacked transparent huge pages. |
| What records? | One of five nodes, with lower thresholds for the optimizing compiler | Only methods that reach it get a profile. The other four use the first compiler only, to leave it the processors. |

## What the JVM does not check

Temurin 25.0.3 accepts a cache after a jar has been replaced, **and runs the old classes**. A program of one class printed its old text from the new jar.
An upgrade in place would have kept the old version running. So the cache's name has a checksum of the jars, and the launcher passes no other.
The JVM does reject a truncated cache, and one with other object headers.

The cache can also hold the JVM's adapter code, which is generated for the training machine's processor. That is switched off, so that an image can run anywhere.

## Result

One pair at 3167bd66 on 32 quiet cores, with `REVMIRROR_SERVER_JAVA_OPTIONS=-XX:AOTMode=off` for the second row:
`bench failover --mirrors 8 --read-rate 1000 --records 200000 --rate 12000 --warm-up-seconds 22 --seconds 9`.

| After the leader is killed, ms | Commits resume | Slowest transaction | p99 of that second | p99 before |
|---|---|---|---|---|
| With the cache | 56 | 148 | 85 | 10.6 |
| Without | 82 | 236 | 149 | 5.9 |

That second is still 8 times the others, against a target of 3. `AOTCompileEagerly` gained nothing in [one burst](library-warm-up.md#result), so it is not set.

**The cache may cost 3 to 4% of the peak.** Two stores of one node each took a saturating load in turns of 2 s, on four shared cores. Over the last seven turns, the node's threads took
27.2 µs a commit with the cache and 26.3 without. One pair with five nodes on 32 cores committed 54,000 and 66,000 a second, but its host withheld 214 s, so it compares nothing.
[Two later pairs](peak-rate.md#after-mirrors-deferred-their-compression) suggest a tenth, and [rotated runs](peak-rate.md#the-servers-options-and-the-total-window) 0 to 7%.
