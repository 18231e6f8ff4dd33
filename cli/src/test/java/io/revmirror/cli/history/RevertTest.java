package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.cli.CommandRun;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.View;
import io.revmirror.client.history.BackupArchive;
import io.revmirror.client.history.Revert;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.client.history.model.RevertResult;
import io.revmirror.client.history.model.SkippedRow;
import io.revmirror.client.internal.history.ArchiveReader;
import io.revmirror.client.internal.revert.RevertPlan;
import io.revmirror.client.internal.revert.RevertWriter;
import io.revmirror.engine.Engine;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RevertTest extends BackupFixture {
  private record Version(@Nullable String value, boolean isSelected) {}

  enum Revocation {
    GRANT_AND_DELETE,
    DELETE_KEY,
    DELETE_PREFIX
  }

  /** Unless {@code includesPossiblyRevoked}, a row that is never deleted follows each key. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoesExactlyTheTrailingSelectedChangesOfEachRow(boolean includesPossiblyRevoked) {
    Random random = new Random(16);
    Map<String, List<Version>> versionsByKey = new TreeMap<>();
    if (!includesPossiblyRevoked) {
      for (int keyIndex = 0; keyIndex < 1000; keyIndex++) {
        versionsByKey.put(formatRandomKey(keyIndex) + "!", List.of(new Version("x", false)));
      }
      commitWrites(
          "", versionsByKey.keySet().stream().map(key -> key + "=x").toArray(String[]::new));
    }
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
                .formatted(firstRevision, lastRevision)
            + (includesPossiblyRevoked ? " --include-possibly-revoked" : "");
    assertThat(runOnBackup(words).waitForJson(0).get("pending_count").asLong())
        .isEqualTo(expectedCount);
    applyWholePlan(words.replace("loopback", "other")).waitForJson(0);
    assertThat(readRows()).isEqualTo(rowsBefore);
    for (long revertedCount : new long[] {expectedCount, 0}) {
      JsonNode result = applyWholePlan(words).waitForJson(0);
      assertThat(result.get("reverted_count").asLong()).isEqualTo(revertedCount);
      assertThat(result.get("skipped_keys")).map(JsonNode::asText).isEqualTo(expectedSkippedKeys);
      assertThat(readRows()).isEqualTo(expectedRows);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GRANT_AND_DELETE, changed",
    "DELETE_KEY, deleted again",
    "DELETE_PREFIX, deleted again"
  })
  void rowRevokedBeforeThePlanSeesItIsNotRestored(Revocation revocation, String expectedCause)
      throws IOException {
    commitWrites("", "permission=granted");
    long revision = commitWrites("job", "permission");
    waitUntilSaved();
    RevertPlan plan =
        RevertPlan.readArchive(
            ArchiveReader.open(new LocalDisk(), backupDirectory),
            selectRevisions(revision, revision),
            "revert");
    if (revocation == Revocation.GRANT_AND_DELETE) {
      commitWrites("", "permission=granted");
    }
    if (revocation == Revocation.DELETE_PREFIX) {
      client.deletePrefix(ROWS.toRawKey("perm"));
    } else {
      commitWrites("revocation", "permission");
    }

    RevertWriter writer =
        new RevertWriter(client, TransactionOptions.DEFAULT.withTimeout(TIMEOUT), plan, () -> {});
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
        .containsExactly("permission: " + expectedCause + " at revision 4 by loopback");
    assertThat(readRows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsRestoredRowsWhoseRevertWasUndone(boolean hasGap) throws IOException {
    commitWrites("", "deleted=viewer", "kept=viewer", "updated=viewer");
    long revision =
        commitWrites(
            "job", "absent=admin", "deleted", "inserted=admin", "kept=admin", "updated=admin");
    waitUntilSaved();
    ChangeSelection selection = selectRevisions(revision, revision);
    try (Revert revert = prepareRevert(selection)) {
      revert.apply(TransactionOptions.DEFAULT, _ -> {});
    }
    waitUntilSaved();
    RevertPlan plan =
        RevertPlan.readArchive(
            ArchiveReader.open(new LocalDisk(), backupDirectory),
            selection,
            "revert of %d-%<d.".formatted(revision));
    commitWrites("undo", "deleted", "inserted=admin", "updated=admin");

    RevertResult result;
    if (hasGap) {
      result =
          client
              .readFresh(
                  view -> {
                    plan.compareRows(view);
                    return plan.createResult(0);
                  })
              .value();
    } else {
      try (Revert revert = prepareRevert(selection)) {
        result = revert.apply(TransactionOptions.DEFAULT, _ -> {});
      }
    }

    assertThat(result.skippedRows())
        .allMatch(row -> row.getCause() == SkippedRow.Cause.CHANGED)
        .map(row -> Keys.toDisplayString(row.getRawKey()))
        .containsExactly("deleted", "inserted", "updated");
    assertThat(result.unchangedCount()).isEqualTo(2);
    assertThat(readRows())
        .isEqualTo(Map.of("inserted", "admin", "kept", "viewer", "updated", "admin"));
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

    JsonNode result = applyWholePlan("revert --from-revision=3 --to-revision=3").waitForJson(0);
    assertThat(result.get("skipped_keys"))
        .map(JsonNode::asText)
        .containsExactly("changed", "deleted", "revoked");
    assertThat(result.get("skipped_causes"))
        .map(JsonNode::asText)
        .containsExactly("CHANGED", "UNVERIFIABLE", "CHANGED");
    assertThat(readRows()).isEqualTo(Map.of("changed", "new", "updated", "old"));
  }

  @Test
  void restoresEveryRowOfAJobWhoseSecondSegmentIsTruncatedAfterIt() throws IOException {
    commitWrites("", "a=old", "b=old");
    commitWrites("job", "a=wrong");
    saveSnapshot();
    commitWrites("job", "b=wrong");
    waitUntilSaved();
    commitWrites("", "other=1");
    waitUntilSaved();
    backup.close();
    try (FileChannel segment = FileChannel.open(findFile(3, "segment"), StandardOpenOption.WRITE)) {
      segment.truncate(segment.size() - 1);
    }
    runCommand("compact").waitForJson(0);

    applyWholePlan("revert --from-revision=3 --to-revision=4").waitForJson(0);
    assertThat(readRows()).isEqualTo(Map.of("a", "old", "b", "old", "other", "1"));
  }

  @Test
  void earlierSnapshotSubstitutesForADamagedOne() throws IOException {
    commitWrites("", "a=old");
    saveSnapshot();
    commitWrites("job", "a=wrong");
    waitUntilSaved();
    corruptSnapshot(2);

    applyWholePlan("revert --from-revision=3 --to-revision=3").waitForJson(0);
    assertThat(readRows()).isEqualTo(Map.of("a", "old"));
  }

  /** The offset 20 is in the first chunk of a snapshot. */
  @ParameterizedTest
  @CsvSource({"2, snapshot, -1", "2, snapshot, 20", "3, segment, -1"})
  void unreadableFileCostsOnlyTheRevisionsThatNeedIt(
      long revision, String extension, long failingOffset) throws IOException {
    commitWrites("", "a=old");
    saveSnapshot();
    commitWrites("job", "a=wrong");
    saveSnapshot();
    commitWrites("", "other=1");
    waitUntilSaved();
    backup.close();
    String fileName = findFile(revision, extension).getFileName().toString();
    ArchiveReader archive =
        ArchiveReader.open(createFailingDisk(fileName, failingOffset), backupDirectory);

    RevertPlan plan = RevertPlan.readArchive(archive, selectRevisions(3, 3), "revert");
    assertThat(plan.createResult(0).revertedCount()).isEqualTo(1);
    assertThat(plan.getRevision()).isEqualTo(fileName.endsWith(".segment") ? 3 : 4);
    try (Engine engine = archive.loadState(2).engine()) {
      assertThat(engine.getRevision()).isEqualTo(2);
    }
  }

  @Test
  void previewListsBothValuesAndTheEntriesThatARowWouldJoin() {
    String words = commitJobOnGrants();

    assertThat(runOnBackup(words).waitForJson(0).get("pending_rows"))
        .map(JsonNode::toString)
        .first()
        .isEqualTo(
            """
            {"key":"g/1","revision":%s,"current_value":null,"restored_value":"{\\"u\\":\\"ann\\"}",\
            "joined_entries":[{"index_name":"by_user","values":["ann"]}]}"""
                .formatted(waitUntilSaved()));
    assertThat(
            CommandRun.start(
                    cluster.getEndpoints(),
                    (Object[]) (words + " --backup=" + backupDirectory).split(" "))
                .waitForOutput()
                .lines())
        .containsExactly(
            "restore\tg/1\t(absent)\t->\t{\"u\":\"ann\"}\tjoins by_user [\"ann\"]",
            "restore\tg/2\t{\"u\":[\"bob\"]}\t->\t{\"u\":[\"ann\",\"bob\"]}\tjoins by_user [\"ann\"]",
            "restore\tg/3\t{\"u\":\"eve\"}\t->\t(absent)",
            "restore\tg/4\t{}\t->\t{\"u\":\"bob\"}\tjoins by_user [\"bob\"]",
            "nothing was changed; add --save-plan FILE, or --key KEY and --yes, to revert 4 rows; 0 are skipped, and 0 need no change");
  }

  @Test
  void appliesOnlyTheReviewedRowsThatAreStillUnchanged() throws IOException {
    Path planFile = directory.resolve("plan");
    String words = commitJobOnGrants();
    runOnBackup(words + " --save-plan=" + planFile).waitForJson(0);
    Files.write(
        planFile,
        Files.readAllLines(planFile).stream().filter(line -> !line.contains("ann")).toList());
    commitWrites("", "g/3={}");

    for (long revertedCount : new long[] {1, 0}) {
      JsonNode result = runOnBackup(words + " --yes --plan=" + planFile).waitForJson(0);
      assertThat(result.get("reverted_count").asLong()).isEqualTo(revertedCount);
      assertThat(result.get("skipped_causes"))
          .map(JsonNode::asText)
          .containsExactly("EXCLUDED", "EXCLUDED", "CHANGED");
      assertThat(readRows())
          .isEqualTo(Map.of("g/2", "{\"u\":[\"bob\"]}", "g/3", "{}", "g/4", "{\"u\":\"bob\"}"));
    }
  }

  @Test
  void refusesAnEditedOrMalformedPlanAndNeverOverwritesOne() throws IOException {
    Path planFile = directory.resolve("plan");
    String words = commitJobOnGrants();
    Map<String, String> expectedRows = readRows();
    runOnBackup(words + " --save-plan=" + planFile).waitForJson(0);
    String plan = Files.readString(planFile);

    for (String invalidPlan :
        List.of(
            plan.replace("ann", "amy"),
            plan.replace("g/4", "g/5"),
            plan.replace("revision\":", "revision\":1"),
            plan.substring(0, plan.length() - 9),
            plan + "null",
            plan + "{}")) {
      Files.writeString(planFile, invalidPlan);
      assertThat(getErrorCode(runOnBackup(words + " --yes --plan=" + planFile)))
          .isEqualTo("INVALID_REQUEST");
    }
    Files.writeString(planFile, "");
    assertThat(runOnBackup(words + " --save-plan=" + planFile).waitForJson(1).toString())
        .contains("exists");
    runOnBackup(words + " --yes --plan=" + planFile).waitForJson(0);
    assertThat(readRows()).isEqualTo(expectedRows);
  }

  @Test
  void undoesAWholeJobGivenTheTimesThatHistoryPrints() {
    commitWrites("", "role=viewer");
    commitWrites("job", "role=admin");
    commitWrites("job", "role=owner");
    waitUntilSaved();
    JsonNode job = runOnBackup("history --with-reason=job").waitForJson(0).get("writers").get(0);

    applyWholePlan(
            "revert --with-reason=job --from-time=%s --to-time=%s"
                .formatted(job.get("from_time").asText(), job.get("to_time").asText()))
        .waitForJson(0);
    assertThat(readRows()).isEqualTo(Map.of("role", "viewer"));
  }

  @Test
  void skipsRowsThatWereDeletedAgainWhileAbsent() {
    commitWrites("", "a=old", "b/1=old", "b/2=old", "b/3=old", "c/1=old", "c=old", "d=old");
    long firstRevision = commitWrites("job", "a", "b/1", "b/3", "c/1", "c");
    commitWrites("", "a");
    client.deletePrefix(ROWS.toRawKey("b/"));
    client.deletePrefix(ROWS.toRawKey("c/"));
    client.deletePrefix(TransactionOptions.DEFAULT.withReason("job"), ROWS.toRawKey("d"), _ -> {});
    commitWrites("job", "c", "d");

    JsonNode result =
        applyWholePlan(
                "revert --with-reason=job --from-revision=%d --to-revision=%d"
                    .formatted(firstRevision, waitUntilSaved()))
            .waitForJson(0);
    assertThat(result.get("skipped_keys"))
        .map(JsonNode::asText)
        .containsExactly("a", "b/1", "b/3", "c/1");
    assertThat(readRows()).isEqualTo(Map.of("c", "old", "d", "old"));
    for (String key : List.of("a", "b/1", "b/3", "c/1")) {
      assertThat(listDeletedCounts(key)).as(key).containsExactly(1, 0);
    }
    assertThat(listDeletedCounts("b/2")).containsExactly(1);
  }

  @Test
  void planKeepsKeysAndValuesThatAreNotUtf8() {
    byte[] key = {-1};
    client.put(key, new byte[] {-2});
    client.put(key, new byte[] {-3});
    String words = "revert --from-revision=3 --to-revision=" + waitUntilSaved();
    runOnBackup(words + " --save-plan=" + directory.resolve("plan")).waitForJson(0);
    runOnBackup(words + " --yes --plan=" + directory.resolve("plan")).waitForJson(0);
    assertThat(client.readFresh(view -> view.get(key)).value()).contains(new byte[] {-2});
  }

  @Test
  void revertWithABackupWithoutCommitsEnds() {
    JsonNode result = applyWholePlan("revert --from-revision=1 --to-revision=1").waitForJson(0);
    assertThat(result.get("revision").asLong()).isEqualTo(1);
    assertThat(result.get("reverted_count").asLong()).isZero();
  }

  /** Makes the backup save a snapshot of the current revision, which also starts a segment. */
  private void saveSnapshot() throws IOException {
    long revision = waitUntilSaved();
    backup.close();
    startBackup(new BackupSchedule(Duration.ofSeconds(1), Duration.ofDays(1)));
    waitForSnapshot(revision);
    backup.close();
    startBackup(BackupSchedule.DEFAULT);
  }

  /** Fails the reads of {@code fileName} that include {@code failingOffset}, or all if it is -1. */
  private static Disk createFailingDisk(String fileName, long failingOffset) {
    Disk disk = new LocalDisk();
    return createProxy(
        Disk.class,
        (_, method, arguments) -> {
          Object result = method.invoke(disk, arguments);
          if (!(result instanceof DiskFile file) || !((Path) arguments[0]).endsWith(fileName)) {
            return result;
          }
          return createProxy(
              DiskFile.class,
              (_, fileMethod, values) -> {
                if (fileMethod.getName().equals("read")
                    && (failingOffset < 0
                        || (values[0] instanceof Long offset
                            && values[values.length - 1] instanceof Integer length
                            && offset <= failingOffset
                            && failingOffset < offset + length))) {
                  throw new IOException("Input/output error");
                }
                return fileMethod.invoke(file, values);
              });
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private List<Integer> listDeletedCounts(String key) {
    return runOnBackup("history " + key).waitForJson(0).findValues("deleted_count").stream()
        .map(JsonNode::asInt)
        .toList();
  }

  /** Returns the command that previews the revert of the job. */
  private String commitJobOnGrants() {
    client.createIndex(IndexSpec.of("by_user", "g/", IndexField.ofJson("/u")));
    client.waitForIndex("by_user", TIMEOUT);
    commitWrites("", "g/1={\"u\":\"ann\"}", "g/2={\"u\":[\"ann\",\"bob\"]}", "g/4={\"u\":\"bob\"}");
    commitWrites("job", "g/1", "g/2={\"u\":[\"bob\"]}", "g/3={\"u\":\"eve\"}", "g/4={}");
    return "revert --from-revision=%d --to-revision=%<d".formatted(waitUntilSaved());
  }

  private void commitRandomWrites(
      Random random, Map<String, List<Version>> versionsByKey, boolean isInRange) {
    for (int commitIndex = 0; commitIndex < 6; commitIndex++) {
      boolean isJob = commitIndex % 3 != 1;
      List<String> writes = new ArrayList<>();
      for (int keyIndex : random.ints(0, 1000).distinct().limit(130).toArray()) {
        String key = formatRandomKey(keyIndex);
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

  private static String formatRandomKey(int keyIndex) {
    return (keyIndex < 900 ? "a" : "b") + keyIndex;
  }

  private Revert prepareRevert(ChangeSelection selection) throws IOException {
    Revert revert =
        Revert.prepare(
            BackupArchive.open(backupDirectory), selection, cluster.getEndpoints(), null);
    revert.retainRows(revert.streamPendingRows().toList());
    return revert;
  }

  private static ChangeSelection selectRevisions(long firstRevision, long lastRevision) {
    return ChangeSelection.ALL.withFirstRevision(firstRevision).withLastRevision(lastRevision);
  }

  private static String formatRow(String name, int address) {
    return "u/" + name + "={\"a\":\"" + address + "\"}";
  }
}
