# Failures of the first full test run

| Test | Cause | Correction |
|---|---|---|
| `nodeQueuesBoundedBytesForStalledSubscriber` received all 64 MiB | It took compaction for deletion, but leases keep history on disk for 10 s and the node serves it from there. | It waits until the segments are deleted. The limit is unchanged and holds. |
| `lateCommitReplyDoesNotReviveDeletedRow` found the commit done early | A mirror now [ends its commit from the stream](wake-ups.md). | It shows that the reply is held, and later delivered, through a second request on the same connection. |
| `indexHandleStaysCurrentAndMemoryStaysFlatOverReloads` saw 512, 640, 512 and 384 KiB | Each loader thread that takes part reserves its own 128 KiB region, so equality depended on scheduling. | The spread must be below 1 MiB, eight such regions. This is looser than equality. |
| `replicatedLogicReadsNoSystemClock` | `EmbeddedCluster` read `System.nanoTime()`. | The class counts its polls; the test is unchanged. |

## Time on two cores

In a fresh clone of 0.1.0 with an empty Maven repository, `bin/revmirror demo` took 88 s and `bin/test` then took 18 min 17 s.
Both passed. `PromiseTest` took 464 s; in a profile of it, 24% of the CPU was the optimizing compiler and 10% the other one.

| Option | Result |
|---|---|
| No optimizing compiler in the tests of `cli` and `bench` | Chosen. Their five multi-process classes took 182 and 173 s instead of 278 s (one run). |
| The same for the nodes of `PromiseTest` | Rejected: it would change a fault test's timing, and no longer run the code that production runs. |
