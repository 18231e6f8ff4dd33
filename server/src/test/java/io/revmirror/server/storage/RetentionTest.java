package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.snapshot.HoldRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetentionTest extends StorageTestBase {
  RetentionTest() {
    super(600);
  }

  @Test
  void deletesHistoryBeyondTheBoundOnlyOnceACheckpointCoversIt() throws IOException {
    TestNode node = startNode(100);
    scheduler.runForMillis(2000);
    assertThat(node.storage.getFeed().getOldestRevision()).isEqualTo(1);

    node.writeCheckpoint(false);

    assertThat(node.storage.getFeed().getOldestRevision()).isBetween(80L, 90L);
    assertThat(node.listFiles("log-"))
        .as("four segments of history and a prewritten one")
        .hasSize(5);
  }

  @Test
  void quotaCausesACheckpointAndShortensTheHistory() throws IOException {
    TestNode node = startNode(TestNode.SMALL_CONFIG.withMaxHistoryBytes(1 << 30), 300);
    scheduler.runForMillis(5000);
    assertThat(node.listFiles("checkpoint-")).isEmpty();

    node.storage.setDiskQuota(16_384);
    scheduler.runForMillis(5000);
    List<Path> checkpoints = node.listFiles("checkpoint-");
    assertThat(checkpoints).hasSize(1);
    assertThat(node.storage.getFeed().getOldestRevision()).isGreaterThan(280);

    scheduler.runForMillis(5000);
    assertThat(node.listFiles("checkpoint-")).as("without a new commit").isEqualTo(checkpoints);
  }

  @Test
  void holdKeepsCheckpointAndHistoryAgainstCompactionUntilItExpires() throws IOException {
    TestNode node = startNode(10);
    node.writeCheckpoint(false);
    renewHold(node, 10);
    node.commitThrough(50);
    node.writeCheckpoint(true);
    TestConnection connection = node.createConnection();

    node.subscribe(connection, 10);
    assertThat(connection.getSentBatches()).isEqualTo(history.getBatches(10, 50));
    assertThat(node.listFiles("checkpoint-")).hasSize(2);

    scheduler.runForMillis(12_000);
    assertThat(node.listFiles("checkpoint-")).hasSize(1);
    assertThat(node.listFiles("log-")).hasSize(2);
  }

  @Test
  void holdCannotKeepMoreThanTheDiskBound() throws IOException {
    TestNode node = startNode(10);
    node.writeCheckpoint(false);
    renewHold(node, 10);
    node.commitThrough(300);

    node.writeCheckpoint(false);

    assertThat(node.listFiles("log-")).as("a hold with a gap after it keeps nothing").hasSize(5);
    TestConnection connection = node.createConnection();
    node.subscribe(connection, 10);
    assertLastFailure(connection, ErrorCode.COMPACTED);
  }

  @Test
  void overlappingCheckpointRequestsEndWithTheLatest() throws IOException {
    TestNode node = startNode(5);
    node.environment.setPoolPaused("storage-background", true);
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (int revision = 6; revision <= 9; revision++) {
      node.commitThrough(revision);
      results.add(node.startCheckpoint(false));
    }

    node.environment.setPoolPaused("storage-background", false);
    scheduler.runForMillis(2000);

    results.forEach(result -> assertThat(result).isCompleted());
    node.restart();
    assertThat(node.getRevision()).isEqualTo(9);
  }

  private static void renewHold(TestNode node, long revision) {
    node.storage
        .getSnapshotService()
        .handleRequest(node.createConnection(), 1, new HoldRequest(revision, List.of()));
  }
}
