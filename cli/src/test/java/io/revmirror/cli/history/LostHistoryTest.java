package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.StoreClient;
import io.revmirror.client.history.ContinuousBackup;
import io.revmirror.client.history.model.BackupSchedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A vouch has lost a saved job, and a revocation has reused its revisions. */
class LostHistoryTest extends BackupFixture {
  private static final String REVERT =
      "revert --yes --with-reason=job --from-revision=3 --to-revision=4";

  @BeforeEach
  void replaceHistory() throws IOException {
    commitWrites("", "grant=door");
    Path dataDirectory = cluster.getDataDirectory(1);
    Path oldDisk = directory.resolve("old-disk");
    cluster.stopNode(1);
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, oldDisk.resolve(dataDirectory.relativize(path)));
      }
    }
    cluster.startNode(1);
    reconnectClient();
    commitWrites("job", "revoked=yes");
    commitWrites("job", "grant");
    assertThat(waitUntilSaved()).isEqualTo(4);
    backup.close();

    cluster.stopNode(1);
    Files.move(dataDirectory, directory.resolve("lost-disk"));
    Files.move(oldDisk, dataDirectory);
    cluster.startNode(1).getService().join();
    runCommand("vouch").waitForJson(0);
    reconnectClient();
    commitWrites("revocation", "revoked=yes");
    assertThat(commitWrites("revocation", "grant")).isEqualTo(4);
  }

  @Test
  void revertChangesNothing() {
    assertThat(getErrorCode(runOnBackup(REVERT))).isEqualTo("HISTORY_MISMATCH");
    assertThat(readRows()).containsOnlyKeys("revoked");
  }

  @Test
  void revertAfterACompactionSkipsEveryRow() {
    commitWrites("", "other=1");
    runCommand("compact").waitForJson(0);

    assertThat(runOnBackup(REVERT).waitForJson(0).get("skipped_causes"))
        .map(JsonNode::asText)
        .containsExactly("UNVERIFIABLE", "UNVERIFIABLE");
    assertThat(readRows()).containsOnlyKeys("revoked", "other");
  }

  @Test
  void backupOfAnIdleStoreStops() throws IOException {
    assertBackupStops();
  }

  @Test
  void backupAfterACompactionStopsInsteadOfRecordingAGap() throws IOException {
    commitWrites("", "other=1");
    runCommand("compact").waitForJson(0);
    assertBackupStops();
  }

  private void assertBackupStops() throws IOException {
    try (ContinuousBackup resumed =
        ContinuousBackup.start(
            cluster.getEndpoints(), null, null, backupDirectory, BackupSchedule.DEFAULT)) {
      assertThat(resumed.getCompletion())
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("HISTORY_MISMATCH");
    }
  }

  private void reconnectClient() {
    cluster.waitUntilReady();
    client.close();
    client =
        StoreClient.builder()
            .endpoints(cluster.getEndpoints())
            .revisionFloor(new RevisionFloor())
            .connect();
  }
}
