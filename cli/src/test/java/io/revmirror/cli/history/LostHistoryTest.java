package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A saved job is lost, and a revocation has reused its revisions, after a rollback of every disk.
 */
class LostHistoryTest extends BackupFixture {
  private static final String REVERT = "revert --with-reason=job --from-revision=3 --to-revision=4";

  @BeforeEach
  void replaceHistory() throws IOException {
    commitWrites("", "grant=door");
    // With the marker, the node cannot notice the rollback, and skips no revisions.
    loseCommits(
        directory.resolve("cluster"),
        () -> {
          commitWrites("job", "revoked=yes");
          commitWrites("job", "grant");
          assertThat(waitUntilSaved()).isEqualTo(4);
          backup.close();
        });
    reconnectClient();
    commitWrites("revocation", "revoked=yes");
    assertThat(commitWrites("revocation", "grant")).isEqualTo(4);
  }

  @Test
  void revertChangesNothing() {
    assertThat(getErrorCode(applyWholePlan(REVERT))).isEqualTo("HISTORY_MISMATCH");
    assertThat(readRows()).containsOnlyKeys("revoked");
  }

  @Test
  void revertAfterACompactionChangesNothing() throws IOException {
    recoverAndCompact();

    assertThat(getErrorCode(applyWholePlan(REVERT))).isEqualTo("HISTORY_MISMATCH");
    assertThat(readRows()).containsOnlyKeys("revoked", "other");
  }

  @Test
  void backupOfAnIdleStoreStops() throws IOException {
    assertBackupStops();
  }

  @Test
  void backupAfterACompactionStopsInsteadOfRecordingAGap() throws IOException {
    recoverAndCompact();
    assertBackupStops();
  }

  @Test
  void backupAfterACompactionWithoutARecoveryStops() throws IOException {
    commitWrites("", "other=1");
    runCommand("compact").waitForJson(0);
    assertBackupStops();
  }

  private void recoverAndCompact() throws IOException {
    loseCommits(cluster.getDataDirectory(1), () -> commitWrites("", "lost=1"));
    runCommand("recover --yes").waitForJson(0);
    reconnectClient();
    commitWrites("", "other=1");
    runCommand("compact").waitForJson(0);
  }

  /** Runs {@code commits}, then restarts the node with the earlier content of {@code source}. */
  private void loseCommits(Path source, Runnable commits) throws IOException {
    Path oldDisk = copyDisk(source);
    commits.run();
    restoreDisk(oldDisk, source);
  }
}
