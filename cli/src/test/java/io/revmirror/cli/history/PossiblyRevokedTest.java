package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.client.history.model.RevertResult;
import io.revmirror.client.history.model.SkippedRow;
import io.revmirror.client.internal.history.ArchiveReader;
import io.revmirror.client.internal.revert.RevertPlan;
import io.revmirror.client.internal.revert.RevertWriter;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job hides rows from a later revocation that records no key range, and is then reverted. */
class PossiblyRevokedTest extends BackupFixture {
  /** A prefix deletion of a 0.3.0 client commits only the deletes of the rows that it finds. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsDeletedRowsThatNoSurvivingRowSeparatesFromALaterDeletion(boolean isInSnapshot)
      throws IOException {
    commitWrites(
        "", "ann/1=x", "ann/2=x", "ann/3=x", "ann/4=x", "ann/5=x", "bob/1=x", "bob/2=x", "bob/3=x",
        "bob/4=x", "bob/5=x", "eve/1=x");
    if (isInSnapshot) {
      backup.close();
      backupDirectory = directory.resolve("later-backup");
      startBackup(BackupSchedule.DEFAULT);
    }
    long revision = commitWrites("job", "ann/4", "ann/5", "bob/4");
    commitWrites("revocation", "ann/1", "ann/2");
    commitWrites("revocation", "ann/3");
    commitWrites("unrelated", "bob/2", "eve/1");

    assertPossiblyRevoked(revertJob(revision, ""), "ann/4", "ann/5");
    assertThat(readRows()).containsOnlyKeys("bob/1", "bob/3", "bob/4", "bob/5");

    assertPossiblyRevoked(revertJob(revision, " --include-possibly-revoked"));
    assertThat(readRows()).containsKeys("ann/4", "ann/5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsRowsThatWouldRejoinARevokedIndexEntry(boolean isIndexCreatedLater) {
    IndexSpec spec =
        IndexSpec.of(
            "by_user", "g/", IndexField.ofJson("/u"), IndexField.ofJson("/n", FieldType.INTEGER));
    if (!isIndexCreatedLater) {
      createIndex(spec);
    }
    commitWrites(
        "",
        formatGrant("ann", 1),
        formatGrant("ann", 2),
        formatGrant("bob", 3),
        formatGrant("bob", 4),
        formatGrant("ann", 5));
    long revision = commitWrites("job", "g/1", formatGrant("eve", 2), "g/3");
    if (isIndexCreatedLater) {
      createIndex(spec);
    }
    commitWrites("revocation", "g/5");

    assertPossiblyRevoked(revertJob(revision, ""), "g/1", "g/2");
    assertThat(readRows()).containsOnlyKeys("g/2", "g/3", "g/4");
    assertThat(readRows().get("g/2")).contains("eve");
  }

  @Test
  void deletionFromAnIntegerIndexMayHaveCoveredAnyRange() {
    createIndex(IndexSpec.of("by_number", "g/", IndexField.ofJson("/n", FieldType.INTEGER)));
    commitWrites("", formatGrant("ann", 1), formatGrant("bob", 2), formatGrant("eve", 3));
    long revision = commitWrites("job", "g/1");
    commitWrites("revocation", "g/3");

    assertPossiblyRevoked(revertJob(revision, ""), "g/1");
  }

  @Test
  void gapMayHideARevocationThroughAnIndex() {
    createIndex(IndexSpec.of("by_user", "g/", IndexField.ofJson("/u")));
    commitWrites("", formatGrant("ann", 1), formatGrant("ann", 2), "other=old");
    long revision = commitWrites("job", formatGrant("eve", 1), "other=wrong");
    waitUntilSaved();
    backup.close();
    commitWrites("revocation", "g/2");
    runCommand("compact").waitForJson(0);

    assertPossiblyRevoked(applyWholePlan(formatRevert(revision)).waitForJson(0), "g/1");
    assertThat(readRows()).containsEntry("other", "old");
  }

  @Test
  void prefixDeletionsAndCommitsOfTheJobOrTheRevertWithholdNoRow() {
    createIndex(IndexSpec.of("by_user", "g/", IndexField.ofJson("/u")));
    commitWrites("", formatGrant("ann", 1), formatGrant("ann", 2), formatGrant("ann", 3));
    long revision = commitWrites("job", "g/1", "g/2", formatGrant("ann", 4));
    client.deletePrefix(ROWS.toRawKey("g/3"));

    assertPossiblyRevoked(revertJob(revision, " --prefix=g/4"));
    assertPossiblyRevoked(revertJob(revision, " --prefix=g/1"));
    assertPossiblyRevoked(revertJob(revision, ""));
    assertThat(readRows()).containsOnlyKeys("g/1", "g/2");
  }

  @ParameterizedTest
  @CsvSource({
    "jobs/1, users/ann, false",
    "jobs/1, acl/ann, false",
    "grants/bob, users/ann, true",
    "groups/1, users/ann, true",
    "groups/1, groups/2, false",
    "jobs/1, jobs/1, true"
  })
  void deletionInAnotherTableCountsOnlyIfNoRowSurvivesUnderACommonPrefix(
      String deletedKey, String otherKey, boolean isPossiblyRevoked) {
    commitWrites("", "grants/ann=x", otherKey + "=x");
    long revision = commitWrites("job", "grants/ann");
    commitWrites("", deletedKey + "=x");
    commitWrites("", deletedKey);

    assertPossiblyRevoked(
        revertJob(revision, ""), isPossiblyRevoked ? new String[] {"grants/ann"} : new String[0]);
    assertThat(readRows().containsKey("grants/ann")).isEqualTo(!isPossiblyRevoked);
  }

  @Test
  void restoredRowSeparatesTheRemainingRowsFromALaterDeletion() {
    commitWrites("", "g/1=x", "g/2=x", "g/3=x", "g/4=x");
    long revision = commitWrites("job", "g/1", "g/2", "g/3");
    assertPossiblyRevoked(revertJob(revision, " --prefix=g/2"));
    commitWrites("revocation", "g/4");

    assertPossiblyRevoked(revertJob(revision, ""), "g/3");
    assertThat(readRows()).containsOnlyKeys("g/1", "g/2");
  }

  /** The surviving row {@code g/3} separates {@code g/1} from {@code g/5}. */
  @ParameterizedTest
  @CsvSource({"g/2, , false", "g/5, /u, false", "g/5, /u, true", "g/5, /n, false"})
  void revocationThatThePlanHasNotSeenRejectsTheCommit(
      String revokedKey, @Nullable String pointer, boolean isIndexCreatedLater) throws IOException {
    Runnable indexCreation =
        () -> {
          if (pointer != null) {
            FieldType type = pointer.equals("/n") ? FieldType.INTEGER : FieldType.STRING;
            createIndex(IndexSpec.of("by_field", "g/", IndexField.ofJson(pointer, type)));
          }
        };
    if (!isIndexCreatedLater) {
      indexCreation.run();
    }
    commitWrites(
        "",
        formatGrant("ann", 1),
        formatGrant("ann", 2),
        formatGrant("bob", 3),
        formatGrant("ann", 5));
    long revision = commitWrites("job", "g/1");
    waitUntilSaved();
    RevertPlan plan = readPlan(revision);
    if (isIndexCreatedLater) {
      indexCreation.run();
    }
    commitWrites("revocation", revokedKey);

    assertThat(applyOutdatedPlan(plan).skippedRows())
        .map(SkippedRow::getCause)
        .containsExactly(SkippedRow.Cause.POSSIBLY_REVOKED);
    assertThat(readRows()).doesNotContainKey("g/1");
  }

  @Test
  void insertAndUnrelatedDeleteThatThePlanHasNotSeenCauseNoConflict() throws IOException {
    RevertPlan plan = prepareIndexedRestore();
    commitWrites("", formatGrant("ann", 2));
    commitWrites("", "other/1");

    assertThat(applyOutdatedPlan(plan).revertedCount()).isOne();
    assertThat(client.getCommitStatistics().conflictCount()).isZero();
  }

  /**
   * A steady stream of such updates through etcd, which waits for no retry lock, slows the revert.
   */
  @Test
  void updateOfAnotherIntegerEntryThatThePlanHasNotSeenCausesNoConflict() throws IOException {
    RevertPlan plan = prepareIndexedRestore();
    commitWrites("", "g/3={\"n\":4}");

    assertThat(applyOutdatedPlan(plan).revertedCount()).isOne();
    ExpectedFailure.assertFails(
        "conflictCount",
        () ->
            assertThat(client.getCommitStatistics().conflictCount()).as("conflictCount").isZero());
  }

  @Test
  void revertCompletesWhileAnotherWriterAddsRowsToTheSameEntry() {
    createIndex(IndexSpec.of("by_user", "g/", IndexField.ofJson("/u")));
    commitWrites(
        "",
        IntStream.range(0, 1000)
            .mapToObj(index -> formatGrant("ann", index))
            .toArray(String[]::new));
    long revision =
        commitWrites(
            "job", IntStream.range(0, 1000).mapToObj(index -> "g/" + index).toArray(String[]::new));
    AtomicBoolean isRunning = new AtomicBoolean(true);
    CompletableFuture<Void> writes =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 1000; isRunning.get(); index++) {
                commitWrites("", formatGrant("ann", index));
              }
            },
            Thread::startVirtualThread);
    try {
      assertThat(revertJob(revision, "").get("reverted_count").asLong()).isEqualTo(1000);
    } finally {
      isRunning.set(false);
      writes.join();
    }
  }

  private JsonNode revertJob(long revision, String options) {
    waitUntilSaved();
    return applyWholePlan(formatRevert(revision) + options).waitForJson(0);
  }

  private void createIndex(IndexSpec spec) {
    client.createIndex(spec);
    client.waitForIndex(spec.name(), TIMEOUT);
  }

  private static void assertPossiblyRevoked(JsonNode result, String... expectedKeys) {
    assertThat(result.get("skipped_keys")).map(JsonNode::asText).containsExactly(expectedKeys);
    assertThat(result.get("skipped_causes"))
        .allMatch(cause -> cause.asText().equals("POSSIBLY_REVOKED"));
  }

  private static String formatRevert(long revision) {
    return "revert --from-revision=%d --to-revision=%<d".formatted(revision);
  }

  /** Returns the plan that restores {@code g/1}, which a job has deleted from an integer index. */
  private RevertPlan prepareIndexedRestore() throws IOException {
    createIndex(IndexSpec.of("by_number", "g/", IndexField.ofJson("/n", FieldType.INTEGER)));
    commitWrites("", formatGrant("ann", 1), formatGrant("bob", 3), "other/1=x");
    // A leader records removals only after the first commit of a revert.
    revertJob(commitWrites("job", "g/1"), "");
    long revision = commitWrites("job", "g/1");
    waitUntilSaved();
    return readPlan(revision);
  }

  private RevertPlan readPlan(long revision) throws IOException {
    return RevertPlan.readArchive(
        ArchiveReader.open(new LocalDisk(), backupDirectory),
        ChangeSelection.ALL.withFirstRevision(revision).withLastRevision(revision),
        "revert");
  }

  /** Passes the later commits to {@code plan} only once its first attempt has ended. */
  private RevertResult applyOutdatedPlan(RevertPlan plan) throws IOException {
    RevertWriter writer =
        new RevertWriter(client, TransactionOptions.DEFAULT.withTimeout(TIMEOUT), plan, () -> {});
    CompletableFuture<Long> run =
        CompletableFuture.supplyAsync(() -> writer.writeRows(_ -> {}), Thread::startVirtualThread);
    await()
        .atMost(TIMEOUT)
        .until(() -> run.isDone() || client.getCommitStatistics().conflictCount() > 0);
    long lastRevision = waitUntilSaved();
    ArchiveReader.open(new LocalDisk(), backupDirectory)
        .forEachBatch(plan.getRevision(), lastRevision, plan::applyBatch);
    return plan.createResult(run.join());
  }

  private static String formatGrant(String user, int number) {
    return "g/%d={\"u\":\"%s\",\"n\":%d}".formatted(number, user, number);
  }
}
