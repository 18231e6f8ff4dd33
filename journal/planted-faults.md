# Planted faults

## Problem

A clean fault test means nothing unless the test fails on a broken product. `HistoryTest` shows that each check rejects a
made-up history. This experiment shows that the load and the faults also produce such histories.

## Method

Each diff below was applied alone in a scratch clone; none is in the product. Each run was
`bin/fault-test --rate 1000 --mirrors 2 --seed 1` with the options in the table, on a heavily loaded 32-core machine.
Every run is listed.

| Planted fault | Options | Result |
|---|---|---|
| Skip range validation | `--faults 8` | Caught: 865 of 26,735 P3 checks failed. |
| Skip one index removal in 1,000 | `--faults 8` | Caught: 300 of 51,234 P4 checks failed. `verify` found 1 surplus member among 6,627. |
| Answer a probe without a quorum | `--faults 20`, before `ISOLATE_ALL_NODES` existed | **Missed.** |
| | `--faults 2 --types ISOLATE_ALL_NODES` | Caught: 434 of 14,659 P7 checks failed. |
| Vote from an old disk | `--faults 4 --types OLD_DISK_JOINS_MINORITY` | Caught: 1,950 P1, 5,201 P4 and 22 P9 violations, and both mirrors reported a digest mismatch. |
| Acknowledge before sync | `--faults 3 --types REBOOT_ALL_NODES` | **Missed**, as expected: the page cache outlives a killed process. |
| | `SimulationTest`, seeds 0 to 99 | Caught: 33 seeds failed, against none without the diff. One reported P1, 4 a rejected request, and 28 no progress. |

The checks of the operator's actions were tried with `--mirrors 2 --no-clock-steps` at rates of 100 to 300. The first two
faults below shared one run, and the last two shared one build.

| Planted fault | Options | Result |
|---|---|---|
| Allow two rows in a unique entry | `--tls --unique-percent 20 --faults 6 --types BACK_UP_AND_RESTORE,SEND_FORBIDDEN_REQUESTS` | Caught: 1,719 of 2,408 checks failed. |
| Check the prefix of the first write only | The same | Caught: 30 of 270 access checks failed, as did P1 and P4. |
| Back up an existing checkpoint | `--faults 3 --types BACK_UP_AND_RESTORE` | Caught, as a defect: the restored store lacked the owner index. |
| Accept any incarnation | `--faults 2 --types FORMER_HOST_JOINS_MINORITY` | Caught: 196 P1, 1,949 P4 and 6 P9 violations. |

## What the misses taught

Wrong guess: isolating a leader together with a mirror would expose a probe without a quorum. It did not in that run. The
old leader resigns after 675 ms and a new one is elected after 450 ms at the earliest, so a wrong answer is possible for
about 200 ms at most. The new fault cuts all links at a known instant. Any fresh read that starts afterward and succeeds is
a violation, whether or not its revision is outdated.

A missing sync can be seen only by the simulation, or by recording against machines that really lose power.

## Diffs

```diff
--- a/server/src/main/java/io/revmirror/server/validation/ReadValidator.java
+++ b/server/src/main/java/io/revmirror/server/validation/ReadValidator.java
@@ -60,3 +60,3 @@ public final class ReadValidator {
     }
-    for (var entry : groupBySpace(request.readRanges()).entrySet()) {
+    for (var entry : groupBySpace(List.of()).entrySet()) {
       RangeSet ranges = new RangeSet(entry.getValue());
--- a/server/src/main/java/io/revmirror/server/index/IndexDeriver.java
+++ b/server/src/main/java/io/revmirror/server/index/IndexDeriver.java
@@ -53,3 +53,5 @@ public final class IndexDeriver {
       List<byte[]> oldKeys = extractIndexKeys(oldRow);
-      emitDifference(oldKeys, newKeys, key, -1, sink);
+      if (newRow == null || newRow.modRevision() % 1000 != 0) {
+        emitDifference(oldKeys, newKeys, key, -1, sink);
+      }
       emitDifference(newKeys, oldKeys, key, 1, sink);
--- a/raft/src/main/java/io/revmirror/raft/ReadIndexBatcher.java
+++ b/raft/src/main/java/io/revmirror/raft/ReadIndexBatcher.java
@@ -43,4 +43,3 @@ final class ReadIndexBatcher {
   void confirmBatch(FollowerSet followers) {
-    if (batch.isEmpty()
-        || followers.getMajorityValue(batchRound, FollowerProgress::getQuorumRound) < batchRound) {
+    if (batch.isEmpty()) {
       return;
--- a/raft/src/main/java/io/revmirror/raft/PersistentState.java
+++ b/raft/src/main/java/io/revmirror/raft/PersistentState.java
@@ -40,3 +40,3 @@ final class PersistentState {
     Marker marker = recovered.marker();
-    if (marker != null && marker.isReachedBy(hardState, log.getLastPosition())) {
+    if (marker != null) {
       verified = true;
--- a/server/src/main/java/io/revmirror/server/log/LogWriter.java
+++ b/server/src/main/java/io/revmirror/server/log/LogWriter.java
@@ -119,3 +119,2 @@ final class LogWriter implements Closeable {
     target.write(fileOffset, buffer.getBuffer(), 0, buffer.getSize());
-    target.sync();
     index.addGroup(group, segmentNumber, fileOffset, buffer.getSize(), capacityBytes);
--- a/server/src/main/java/io/revmirror/server/service/AccessPolicy.java
+++ b/server/src/main/java/io/revmirror/server/service/AccessPolicy.java
@@ -94,3 +94,3 @@ final class AccessPolicy {
       }
-      if (!identity.canReadKey(key)) {
+      if (write == commit.writes().getFirst() && !identity.canReadKey(key)) {
         return createPrefixDenial(identity);
--- a/server/src/main/java/io/revmirror/server/validation/IndexCounts.java
+++ b/server/src/main/java/io/revmirror/server/validation/IndexCounts.java
@@ -40,3 +40,3 @@ final class IndexCounts {
           && change.delta() > 0
-          && countMembers(change.index().id(), KeyRange.ofPrefix(change.indexKey())) > 1) {
+          && countMembers(change.index().id(), KeyRange.ofPrefix(change.indexKey())) > 2) {
         throw new CommitException(
--- a/tools/src/main/java/io/revmirror/client/admin/AdminClient.java
+++ b/tools/src/main/java/io/revmirror/client/admin/AdminClient.java
@@ -225,2 +225,5 @@ public final class AdminClient implements AutoCloseable {
   public CompletableFuture<SnapshotManifest> backup(Path backupFile, Duration timeout) {
+    if (System.setProperty("hasCheckpoint", "") != null) {
+      return getStatus().thenCompose(status -> downloadSnapshot(status, 0, backupFile));
+    }
     return runAfterCheckpoint(
--- a/raft/src/main/java/io/revmirror/raft/model/Membership.java
+++ b/raft/src/main/java/io/revmirror/raft/model/Membership.java
@@ -72,3 +72,3 @@ public record Membership(
     Long recorded = incarnationsById.get(id);
-    return recorded != null && recorded == incarnation;
+    return recorded != null;
   }
```

## Current transactions and late writes

Both fixes of 0.4.0 were removed together: `isFresh` starts true in `TransactionRun`, and `CommitHandler` ignores `Admission.isExpired`.
Of simulation seeds 0 to 99, 41 then failed P11 and 6 failed P9; a seed reports only its first violation. With the fixes, seeds 0 to 299 passed.

P9 is checked without reading a node's clock: a write whose revision follows that of a body which ran after its deadline was accepted late.

The first longer run exhausted the heap. The engine had gained its owner's clock, so the cleaner of an open snapshot writer kept every
finished simulation reachable. The cleaner now refers only to the memory that it frees.
