package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.View;
import io.revmirror.client.history.BackupArchive;
import io.revmirror.client.history.Revert;
import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.client.history.model.RevertResult;
import io.revmirror.client.history.model.SkippedRow;
import io.revmirror.client.internal.history.ArchiveReader;
import io.revmirror.client.internal.revert.RevertPlan;
import io.revmirror.client.internal.revert.RevertWriter;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RevertTest extends BackupFixture {
  private record Version(@Nullable String value, boolean isSelected) {}

  @Test
  void undoesExactlyTheTrailingSelectedChangesOfEachRow() {
    Random random = new Random(16);
    Map<String, List<Version>> versionsByKey = new TreeMap<>();
    commitRandomWrites(random, versionsByKey, false);
    long firstRevision = client.readFresh(View::getRevision).value() + 1;
    for (int round = 0; round < 3; round++) {
      commitRandomWrites(random, versionsByKey, true);
    }
    long lastRevision = client.readFresh(View::getRevision).value();
    commitRandomWrites(random, versionsByKey, false);
    waitUntilSaved();
    backup.close();
    commitRandomWrites(random, versionsByKey, false);

    Map<String, String> rowsBefore = readRows();
    Map<String, String> expectedRows = new TreeMap<>();
    List<String> expectedSkippedKeys = new ArrayList<>();
    versionsByKey.forEach(
        (key, versions) -> {
          versions.reversed().stream()
              .dropWhile(Version::isSelected)
              .findFirst()
              .map(Version::value)
              .ifPresent(value -> expectedRows.put(key, value));
          if (versions.stream().anyMatch(Version::isSelected) && !versions.getLast().isSelected()) {
            expectedSkippedKeys.add(key);
          }
        });
    long expectedCount =
        versionsByKey.keySet().stream()
            .filter(key -> !Objects.equals(rowsBefore.get(key), expectedRows.get(key)))
            .count();
    assertThat(expectedCount).isGreaterThan(50);

    String words =
        "revert --prefix=a --identity=loopback --with-reason=job --from-revision=%d --to-revision=%d"
            .formatted(firstRevision, lastRevision);
    assertThat(runOnBackup(words).waitForJson(0).get("pending_count").asLong())
        .isEqualTo(expectedCount);
    runOnBackup(words.replace("loopback", "other") + " --yes").waitForJson(0);
    assertThat(readRows()).isEqualTo(rowsBefore);
    for (long revertedCount : new long[] {expectedCount, 0}) {
      JsonNode result = runOnBackup(words + " --yes").waitForJson(0);
      assertThat(result.get("reverted_count").asLong()).isEqualTo(revertedCount);
      assertThat(result.get("skipped_keys")).map(JsonNode::asText).isEqualTo(expectedSkippedKeys);
      assertThat(readRows()).isEqualTo(expectedRows);
    }
  }

  @Test
  void rowCreatedAndDeletedBeforeThePlanSeesItIsNotRestored() throws IOException {
    commitWrites("", "permission=granted");
    long revision = commitWrites("job", "permission");
    waitUntilSaved();
    RevertPlan plan =
        RevertPlan.readArchive(
            ArchiveReader.open(new LocalDisk(), backupDirectory),
            selectRevisions(revision, revision),
            "revert");
    commitWrites("", "permission=granted");
    commitWrites("revocation", "permission");

    RevertWriter writer =
        new RevertWriter(client, TransactionOptions.DEFAULT.withTimeout(TIMEOUT), plan);
    CompletableFuture<Long> run =
        CompletableFuture.supplyAsync(() -> writer.writeRows(_ -> {}), Thread::startVirtualThread);
    await()
        .atMost(TIMEOUT)
        .until(() -> run.isDone() || client.getCommitStatistics().conflictCount() > 0);
    long lastRevision = waitUntilSaved();
    ArchiveReader.open(new LocalDisk(), backupDirectory)
        .forEachBatch(revision, lastRevision, plan::applyBatch);

    assertThat(plan.createResult(run.join()).skippedRows())
        .map(SkippedRow::toString)
        .containsExactly("permission: changed at revision 4 by loopback");
    assertThat(readRows()).isEmpty();
  }

  @Test
  void interruptedRevertContinuesAndKeepsChangesMadeMeanwhile() throws IOException {
    commitWrites("", "first=old");
    long firstRevision = commitWrites("job", "first");
    try (BulkWriter writer = client.openBulkWriter()) {
      IntStream.range(0, 20_000).forEach(index -> writer.put(ROWS, "row/" + index, "wrong"));
    }
    ChangeSelection selection = selectRevisions(firstRevision, waitUntilSaved());
    try (Revert revert = prepareRevert(selection)) {
      assertThatThrownBy(
              () ->
                  revert.apply(
                      TransactionOptions.DEFAULT,
                      _ -> {
                        throw new IllegalStateException("interrupted");
                      }))
          .hasMessage("interrupted");
    }
    int remainingCount = readRows().size();
    assertThat(remainingCount).isBetween(1, 19_999);

    try (Revert revert = prepareRevert(selection)) {
      AtomicBoolean isRevoked = new AtomicBoolean();
      RevertResult result =
          revert.apply(
              TransactionOptions.DEFAULT,
              _ -> {
                if (!isRevoked.getAndSet(true)) {
                  commitWrites("", "first=new");
                  commitWrites("revocation", "first");
                }
              });
      assertThat(result.revertedCount()).isEqualTo(remainingCount);
      assertThat(result.unchangedCount()).isEqualTo(20_000L - remainingCount);
      assertThat(result.skippedRows()).hasSize(1);
    }
    assertThat(readRows()).isEmpty();
  }

  @Test
  void restoresCyclesAndChainsOfAUniqueIndexAndSkipsEntriesTakenSince() throws IOException {
    client.createIndex(IndexSpec.of("by_address", "u/", IndexField.ofJson("/a")).asUnique());
    client.waitForIndex("by_address", TIMEOUT);
    commitWrites(
        "",
        IntStream.range(0, 1000)
            .mapToObj(index -> formatRow("chain" + index, index))
            .toArray(String[]::new));
    commitWrites("", formatRow("left", -1), formatRow("right", -2), formatRow("blocked", -3));
    Map<String, String> expectedRows = new HashMap<>(readRows());

    long firstRevision = commitWrites("job", formatRow("left", -9), formatRow("blocked", -4));
    commitWrites("job", formatRow("right", -1));
    commitWrites(
        "job",
        IntStream.range(0, 1000)
            .mapToObj(index -> formatRow("chain" + index, index + 1))
            .toArray(String[]::new));
    long lastRevision = commitWrites("job", formatRow("left", -2));
    commitWrites("", formatRow("later", -3));
    waitUntilSaved();
    expectedRows.putAll(Map.of("u/blocked", "{\"a\":\"-4\"}", "u/later", "{\"a\":\"-3\"}"));

    try (Revert revert = prepareRevert(selectRevisions(firstRevision, lastRevision))) {
      RevertResult result = revert.apply(TransactionOptions.DEFAULT, _ -> {});
      assertThat(result.skippedRows())
          .singleElement()
          .asString()
          .contains("u/blocked", "unique index by_address");
      assertThat(result.revertedCount()).isEqualTo(1002);
    }
    assertThat(readRows()).isEqualTo(expectedRows);
  }

  @Test
  void deletedRowsStayDeletedIfTheLaterCommitsAreLost() {
    commitWrites("", "changed=old", "deleted=old", "revoked=old", "updated=old");
    commitWrites(
        "job", "changed=wrong", "created=wrong", "deleted", "revoked=wrong", "updated=wrong");
    waitUntilSaved();
    backup.close();
    commitWrites("", "changed=new", "deleted=new", "revoked");
    commitWrites("", "deleted");
    runCommand("compact").waitForJson(0);

    JsonNode result = runOnBackup("revert --yes --from-revision=3 --to-revision=3").waitForJson(0);
    assertThat(result.get("skipped_keys"))
        .map(JsonNode::asText)
        .containsExactly("changed", "deleted", "revoked");
    assertThat(result.get("skipped_causes"))
        .map(JsonNode::asText)
        .containsExactly("CHANGED", "UNVERIFIABLE", "CHANGED");
    assertThat(readRows()).isEqualTo(Map.of("changed", "new", "updated", "old"));
  }

  @Test
  void revertWithABackupWithoutCommitsEnds() {
    JsonNode result = runOnBackup("revert --yes --from-revision=1 --to-revision=1").waitForJson(0);
    assertThat(result.get("revision").asLong()).isEqualTo(1);
    assertThat(result.get("reverted_count").asLong()).isZero();
  }

  private void commitRandomWrites(
      Random random, Map<String, List<Version>> versionsByKey, boolean isInRange) {
    for (int commitIndex = 0; commitIndex < 6; commitIndex++) {
      boolean isJob = commitIndex % 3 != 1;
      List<String> writes = new ArrayList<>();
      for (int keyIndex : random.ints(0, 1000).distinct().limit(130).toArray()) {
        String key = (keyIndex < 900 ? "a" : "b") + keyIndex;
        List<Version> versions = versionsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
        boolean isDeletion =
            !versions.isEmpty() && versions.getLast().value() != null && random.nextBoolean();
        String value = isDeletion ? null : Long.toString(random.nextLong());
        versions.add(new Version(value, isInRange && isJob && key.startsWith("a")));
        writes.add(isDeletion ? key : key + "=" + value);
      }
      commitWrites(isJob ? "job" : "", writes.toArray(String[]::new));
    }
  }

  private Revert prepareRevert(ChangeSelection selection) throws IOException {
    return Revert.prepare(
        BackupArchive.open(backupDirectory), selection, cluster.getEndpoints(), null);
  }

  private static ChangeSelection selectRevisions(long firstRevision, long lastRevision) {
    return ChangeSelection.ALL.withFirstRevision(firstRevision).withLastRevision(lastRevision);
  }

  private static String formatRow(String name, int address) {
    return "u/" + name + "={\"a\":\"" + address + "\"}";
  }
}
