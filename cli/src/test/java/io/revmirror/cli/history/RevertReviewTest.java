package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.history.BackupArchive;
import io.revmirror.client.history.Revert;
import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A job deletes two grants, disables an account and adds a deny row. Later revocations of ann, bob
 * and cy find their work done, and write nothing.
 */
class RevertReviewTest extends BackupFixture {
  private static final Map<String, String> ROWS_AFTER_JOB =
      Map.of("accounts/bob", "disabled", "denied/cy", "x");
  private static final Map<String, String> ROWS_AFTER_REVIEW =
      Map.of("accounts/bob", "disabled", "denied/cy", "x", "grants/18", "{\"u\":\"dan\"}");

  private long revision;
  private String words;

  @BeforeEach
  void commitJob() {
    client.createIndex(IndexSpec.of("by_user", "grants/", IndexField.ofJson("/u")));
    client.waitForIndex("by_user", TIMEOUT);
    commitWrites(
        "", "grants/17={\"u\":\"ann\"}", "grants/18={\"u\":\"dan\"}", "accounts/bob=enabled");
    revision =
        commitWrites("job", "grants/17", "grants/18", "accounts/bob=disabled", "denied/cy=x");
    client.write(
        transaction ->
            transaction
                .findKeys(ROWS.getIndex("by_user"), "ann")
                .forEach(key -> transaction.delete(ROWS, key)));
    words = "revert --from-revision=%d --to-revision=%<d".formatted(waitUntilSaved());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " --prefix=grants/",
        " --prefix=accounts/",
        " --prefix=denied/",
        " --include-possibly-revoked"
      })
  void confirmationWithoutAReviewChangesNoRow(String options) {
    assertThat(runOnBackup(words + " --yes" + options).waitForJson(2).get("message").asText())
        .contains("--plan", "--key");
    assertThat(readRows()).isEqualTo(ROWS_AFTER_JOB);
  }

  @Test
  void planRestoresOnlyItsRows() throws IOException {
    Path planFile = directory.resolve("plan");
    runOnBackup(words + " --save-plan=" + planFile).waitForJson(0);
    Files.write(
        planFile,
        Files.readAllLines(planFile).stream().filter(line -> line.contains("dan")).toList());

    runOnBackup(words + " --yes --plan=" + planFile).waitForJson(0);
    assertThat(readRows()).isEqualTo(ROWS_AFTER_REVIEW);
  }

  @Test
  void namedKeysRestoreOnlyTheirUnchangedRows() {
    commitWrites("revocation", "grants/17");

    JsonNode result = runOnBackup(words + " --yes --key=grants/17 --key=grants/18").waitForJson(0);
    assertThat(result.get("skipped_causes"))
        .map(JsonNode::asText)
        .containsExactly("EXCLUDED", "EXCLUDED", "CHANGED");
    assertThat(readRows()).isEqualTo(ROWS_AFTER_REVIEW);
  }

  @Test
  void keyThatTheJobDidNotChangeIsRefused() {
    assertThat(
            runOnBackup(words + " --yes --key=grants/18 --key=grants/")
                .waitForJson(1)
                .get("message")
                .asText())
        .endsWith("the key grants/");
    assertThat(readRows()).isEqualTo(ROWS_AFTER_JOB);
  }

  @Test
  void javaApiAppliesOnlyRetainedRows() throws IOException {
    try (Revert revert =
        Revert.prepare(
            BackupArchive.open(backupDirectory),
            ChangeSelection.ALL.withFirstRevision(revision).withLastRevision(revision),
            cluster.getEndpoints(),
            null)) {
      assertThatIllegalStateException()
          .isThrownBy(() -> revert.apply(TransactionOptions.DEFAULT, _ -> {}))
          .withMessageContaining("retainRows");
      assertThat(readRows()).isEqualTo(ROWS_AFTER_JOB);

      revert.retainKeys(List.of(ROWS.toRawKey("grants/18")));
      revert.apply(TransactionOptions.DEFAULT, _ -> {});
    }
    assertThat(readRows()).isEqualTo(ROWS_AFTER_REVIEW);
  }
}
