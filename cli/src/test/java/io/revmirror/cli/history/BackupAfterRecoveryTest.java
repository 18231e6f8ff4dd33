package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.history.BackupArchive;
import io.revmirror.client.history.model.BackupSchedule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster is recovered under a new id while its backup is stopped. */
class BackupAfterRecoveryTest extends BackupFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAndRevertsIfEverySavedCommitWasKept(boolean hasGap) throws IOException {
    commitWrites("", "role=viewer");
    commitWrites("job", "role=admin");
    waitUntilSaved();
    backup.close();
    UUID formerId = BackupArchive.open(backupDirectory).getClusterId();
    long revision = recoverAndCommit(copyDisk(cluster.getDataDirectory(1)));
    if (hasGap) {
      runCommand("compact").waitForJson(0);
    }

    startBackup(new BackupSchedule(Duration.ofSeconds(1), Duration.ofDays(1)));
    waitForSnapshot(revision);
    waitUntilSaved();

    assertThat(backup.listGaps()).hasSize(hasGap ? 1 : 0);
    assertThat(BackupArchive.open(backupDirectory).getClusterId()).isNotEqualTo(formerId);
    assertThat(runOnBackup("export --revision=2").waitForOutput()).contains("viewer");
    assertThat(runOnBackup("export").waitForOutput())
        .isEqualTo(runCommand("export").waitForOutput());
    applyWholePlan("revert --from-revision=3 --to-revision=3").waitForJson(0);
    // The gap hides that the recovery, and no writer, put the row again.
    assertThat(readRows()).containsEntry("role", hasGap ? "admin" : "viewer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isRefusedIfASavedCommitWasLost(boolean isCompacted) throws IOException {
    commitWrites("", "role=admin");
    Path earlierDisk = copyDisk(cluster.getDataDirectory(1));
    commitWrites("job", "role=revoked");
    waitUntilSaved();
    backup.close();
    recoverAndCommit(earlierDisk);
    commitWrites("revocation", "role=revoked");
    if (isCompacted) {
      runCommand("compact").waitForJson(0);
    }

    assertThat(getErrorCode(applyWholePlan("revert --from-revision=3 --to-revision=3")))
        .isEqualTo("HISTORY_MISMATCH");
    assertThat(readRows()).containsEntry("role", "revoked");
    assertThat(getErrorCode(runCommand("watch --after=3"))).isEqualTo("HISTORY_MISMATCH");
    assertBackupStops();
    assertThat(getErrorCode(runOnBackup("export --time=" + Instant.now())))
        .isIn("FUTURE_REVISION", "PRECONDITION_FAILED");
  }
}
