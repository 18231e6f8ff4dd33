package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.cli.CommandRun;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry through the commands, with the history, reverts and restores. */
class ExpiryCommandsTest extends BackupFixture {
  private static final String CREATE =
      "index create expiry --prefix g/ --field /at:instant --expire";
  private static final String DUE = "{\"at\":\"2001-01-01T00:00:00Z\"}";
  private static final String NOT_DUE = "{\"at\":\"9001-01-01T00:00:00Z\"}";

  @Test
  void rowsThatAreAlreadyDueArePreviewedFirst() {
    commitWrites("", "g/1=" + DUE, "g/2=" + NOT_DUE, "g/3={}");

    assertThat(runCommand(CREATE).waitForJson(1).get("message").asText())
        .contains("1 of 3 rows are already due, such as g/1 (2001-01-01T00:00:00Z)", "--yes");
    assertThat(runCommand("index list").waitForJson(0).get("indexes")).isEmpty();

    runCommand(CREATE + " --yes").waitForJson(0);
    waitUntilExpired("g/1");
    assertThat(readRows()).containsOnlyKeys("g/2", "g/3");
    assertThat(runCommand("index list").waitForJson(0).at("/indexes/0/expiring").asBoolean())
        .isTrue();
  }

  @Test
  void fieldThatIsNoInstantIsRefused() {
    assertThat(runCommand(CREATE.replace(":instant", "")).waitForJson(1).get("message").asText())
        .contains("exactly one field, of the type instant");
  }

  @Test
  void historyShowsTheExpiry() {
    runCommand(CREATE).waitForJson(0);
    commitWrites("expired by index expiry", "g/1");
    commitWrites("", "g/1=" + DUE);
    waitUntilExpired("g/1");

    JsonNode changes = runOnBackup("history g/1").waitForJson(0).get("changes");

    assertThat(changes)
        .map(change -> change.path("expired").asBoolean())
        .containsExactly(false, false, true);
    assertThat(changes.at("/2/reason").asText()).isEqualTo("expired by index expiry");
    assertThat(
            CommandRun.start(
                    cluster.getEndpoints(), "history", "--backup", directory.resolve("backup"))
                .waitForOutput())
        .contains("\n(the store): 1 changes");
  }

  @Test
  void queryBoundThatIsNoInstantIsRefusedWithAnExample() {
    runCommand(CREATE).waitForJson(0);

    assertThat(
            runCommand("index query expiry --to 2031-01-01").waitForJson(1).get("message").asText())
        .contains("'2031-01-01'", "such as 2027-01-08T09:30:00Z");
  }

  @Test
  void revertUndoesAWrongTimeButRestoresNoValueThatIsDue() {
    runCommand(CREATE).waitForJson(0);
    commitWrites("", "g/1=" + NOT_DUE);
    long jobRevision = commitWrites("", "g/1=" + DUE);
    long expiryRevision = waitUntilExpired("g/1");

    assertThat(revertRange(expiryRevision, expiryRevision).at("/skipped_causes/0").asText())
        .isEqualTo("EXPIRED");
    assertThat(revertRange(jobRevision, jobRevision).at("/skipped_causes/0").asText())
        .isEqualTo("CHANGED");
    revertRange(jobRevision, expiryRevision);
    assertThat(readRows()).containsEntry("g/1", NOT_DUE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertDeletesARowThatOnlyTheJobKeptFromExpiring(boolean isPlanSavedBeforeExpiry) {
    commitWrites("", "g/1=" + DUE, "g/2=" + DUE);
    long revision = commitWrites("", "g/1=" + NOT_DUE, "g/2={}");
    waitUntilSaved();
    String revert = "revert --from-revision=%d --to-revision=%d".formatted(revision, revision);
    Path planFile = directory.resolve("plan");
    if (isPlanSavedBeforeExpiry) {
      runOnBackup(revert + " --save-plan=" + planFile).waitForJson(0);
    }
    runCommand(CREATE).waitForJson(0);
    if (!isPlanSavedBeforeExpiry) {
      runOnBackup(revert + " --save-plan=" + planFile).waitForJson(0);
      assertThat(planFile).content().contains("g/1", "g/2").doesNotContain("2001-01-01");
    }

    JsonNode result = runOnBackup(revert + " --yes --plan=" + planFile).waitForJson(0);

    assertThat(result.get("reverted_count").asInt()).isEqualTo(2);
    assertThat(readRows()).isEmpty();
    waitUntilSaved();
    assertThat(runOnBackup("history g/1").waitForJson(0).get("changes")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-1.0", "0.0", "3600.0", "47484.5", "20300101.0", "6.048E8"})
  void numberThatIsNoEpochTimeDeletesNoRow(String number) {
    String value = "{\"at\":" + number + "}";
    runCommand("index create plain --prefix g/ --field /at:instant").waitForJson(0);
    commitWrites("", "g/1=" + value);
    assertThat(runCommand(CREATE + " --yes").waitForJson(1).get("message").asText())
        .contains("g/1", "before the year 2000");
    assertThat(readRows()).containsOnlyKeys("g/1");

    commitWrites("", "g/1");
    runCommand(CREATE).waitForJson(0);
    JsonNode refusal = runCommand("put g/1", value).waitForJson(1);
    assertThat(refusal.get("error").asText()).isEqualTo("INVALID_VALUE");
    assertThat(refusal.get("message").asText()).contains("/at", number, "before the year 2000");

    commitWrites("", "g/1={\"at\":946684800.0}");
    waitUntilExpired("g/1");
  }

  @Test
  void revertRestoresTheRowsOfAnIndexThatWasDropped() {
    long revision = commitWrites("", "g/1=" + DUE);
    runCommand(CREATE + " --yes").waitForJson(0);
    long expiryRevision = waitUntilExpired("g/1");
    runCommand("index drop expiry").waitForJson(0);

    revertRange(revision + 1, expiryRevision);

    assertThat(readRows()).containsEntry("g/1", DUE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredClusterExpiresRows(boolean isContinuous) throws IOException {
    waitForSnapshot(1);
    runCommand(CREATE).waitForJson(0);
    runCommand("backup", directory.resolve("file")).waitForJson(0);
    long revision = commitWrites("", "g/1=" + DUE);
    waitUntilExpired("g/1");

    restoreCluster(directory + (isContinuous ? "/backup --revision=" + revision : "/file"));
    commitWrites("", "g/2=" + DUE, "g/3=" + NOT_DUE);

    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(readRows()).containsOnlyKeys("g/3"));
  }

  /** Returns a saved revision without the row. */
  private long waitUntilExpired(String key) {
    await().atMost(TIMEOUT).until(() -> !readRows().containsKey(key));
    return waitUntilSaved();
  }

  private JsonNode revertRange(long firstRevision, long lastRevision) {
    return runOnBackup(
            "revert --from-revision=%d --to-revision=%d --key g/1 --yes"
                .formatted(firstRevision, lastRevision))
        .waitForJson(0);
  }
}
