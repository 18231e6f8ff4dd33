package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job hides rows from a later revocation that records no key range, and is then reverted. */
class PossiblyRevokedTest extends BackupFixture {
  /**
   * A prefix deletion of etcd or of a 0.3.0 client commits only the deletes of the rows that it
   * finds.
   */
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

    assertPossiblyRevoked(runOnBackup(formatRevert(revision)).waitForJson(0), "g/1");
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

  /** Such a revocation commits nothing, like the etcd API's delete of an absent key. */
  @Test
  void revocationThatFindsNoRowIsKept() {
    createIndex(IndexSpec.of("by_user", "g/", IndexField.ofJson("/u")));
    commitWrites("", formatGrant("ann", 1));
    long revision = commitWrites("job", "g/1");
    client.write(
        transaction ->
            transaction
                .findKeys(ROWS.getIndex("by_user"), "ann")
                .forEach(key -> transaction.delete(ROWS, key)));

    revertJob(revision, "");
    ExpectedFailure.assertFails("g/1", () -> assertThat(readRows()).isEmpty());
  }

  private JsonNode revertJob(long revision, String options) {
    waitUntilSaved();
    return runOnBackup(formatRevert(revision) + options).waitForJson(0);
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
    return "revert --yes --from-revision=%d --to-revision=%<d".formatted(revision);
  }

  private static String formatGrant(String user, int number) {
    return "g/%d={\"u\":\"%s\",\"n\":%d}".formatted(number, user, number);
  }
}
