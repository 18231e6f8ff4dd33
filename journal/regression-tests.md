# Failures of the first full test run

| Test | Cause | Correction |
|---|---|---|
| `nodeQueuesBoundedBytesForStalledSubscriber` received all 64 MiB | It took compaction for deletion, but leases keep history on disk for 10 s and the node serves it from there. | It waits until the segments are deleted. The limit is unchanged and holds. |
| `lateCommitReplyDoesNotReviveDeletedRow` found the commit done early | A mirror now [ends its commit from the stream](wake-ups.md). | It shows that the reply is held, and later delivered, through a second request on the same connection. |
| `indexHandleStaysCurrentAndMemoryStaysFlatOverReloads` saw 512, 640, 512 and 384 KiB | Each loader thread that takes part reserves its own 128 KiB region, so equality depended on scheduling. | The spread must be below 1 MiB, eight such regions. This is looser than equality. |
| `replicatedLogicReadsNoSystemClock` | `EmbeddedCluster` read `System.nanoTime()`. | The class counts its polls; the test is unchanged. |
