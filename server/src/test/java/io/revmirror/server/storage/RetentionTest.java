package io.revmirror.server.storage;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.snapshot.HoldReply;
import io.revmirror.protocol.snapshot.HoldRequest;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogRead;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    node.storage.setDiskQuota(16_384, 24_576);
    scheduler.runForMillis(5000);
    List<Path> checkpoints = node.listFiles("checkpoint-");
    assertThat(checkpoints).hasSize(1);
    assertThat(node.storage.getFeed().getOldestRevision()).isGreaterThan(280);

    scheduler.runForMillis(5000);
    assertThat(node.listFiles("checkpoint-")).as("without a new commit").isEqualTo(checkpoints);
  }

  @Test
  void quotaCausesACheckpointBeforeTheFirstCommit() throws IOException {
    TestNode node = startNode(TestNode.SMALL_CONFIG.withMaxHistoryBytes(1 << 30), 1);
    LogEntry first = history.getEntry(2);
    byte[] payload = new ChangeBatchBuilder(1, 0).build(new byte[1000]).getBytes();
    for (int offset = 0; offset < 100; offset++) {
      node.writeEntry(new LogEntry(first.index() + offset, first.term(), first.type(), payload));
      scheduler.runForMillis(1);
    }

    node.storage.setDiskQuota(16_384, 24_576);
    scheduler.runForMillis(5000);
    assertThat(node.listFiles("checkpoint-")).hasSize(1);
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
  void entriesThatANodeReadsOutlastACheckpointUntilItStops() throws IOException {
    TestNode node = startNode(60);
    scheduler.runUntilDone(node.storage.readLog(new LogRead(2, 10, 60, 1000)));

    node.writeCheckpoint(false);
    assertThat(node.storage.getLogIndex().getBaseIndex()).isLessThan(10);

    scheduler.runForMillis(12_000);
    assertThat(node.storage.getLogIndex().getBaseIndex()).isGreaterThan(30);
  }

  @Test
  void heldHistoryGrowsWithTheData() throws IOException {
    TestNode node = startNode(300);
    node.writeCheckpoint(false);
    renewHold(node, 300);
    node.commitThrough(450);

    node.writeCheckpoint(false);

    assertThat(isServed(node, 300)).isTrue();
    TestConnection connection = node.createConnection();
    node.subscribe(connection, 300);
    assertThat(connection.getSentBatches()).isEqualTo(history.getBatches(300, 450));
  }

  @Test
  void holdCannotKeepMoreThanTheDiskBound() throws IOException {
    history.limitKeyCount(10);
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
  void heldLogAndTheNextSegmentStayWithinFourTimesTheHistory() throws IOException {
    history.limitKeyCount(10);
    long historyBytes = 8L * TestNode.SMALL_CONFIG.segmentBytes();
    TestNode node = startNode(TestNode.SMALL_CONFIG.withMaxHistoryBytes(historyBytes), 10);
    node.writeCheckpoint(false);

    assertThat(measurePeakLogBytes(node, 10, 600)).isBetween(3 * historyBytes, 4 * historyBytes);
  }

  @Test
  void heldLogOfALargeStoreStaysWithinTheHistoryAndTheData() throws IOException {
    history.limitKeyCount(300);
    TestNode node = startNode(301);
    node.writeCheckpoint(false);
    long historyBytes = TestNode.SMALL_CONFIG.maxHistoryBytes();
    long dataBytes = node.getDataBytes();
    assertThat(dataBytes).isGreaterThan(4 * historyBytes);

    assertThat(measurePeakLogBytes(node, 301, 1200))
        .isBetween(dataBytes, 3 * historyBytes / 2 + dataBytes);
    TestConnection connection = node.createConnection();
    node.subscribe(connection, 301);
    assertLastFailure(connection, ErrorCode.COMPACTED);
  }

  /** Writes a checkpoint after each commit, while a download holds {@code heldRevision}. */
  private static long measurePeakLogBytes(TestNode node, int heldRevision, int lastRevision)
      throws IOException {
    long peakBytes = 0;
    for (int revision = heldRevision + 1; revision <= lastRevision; revision++) {
      renewHold(node, heldRevision);
      node.commitThrough(revision);
      peakBytes = Math.max(peakBytes, node.disk.getUsedBytes() - countCheckpointBytes(node));
      node.writeCheckpoint(false);
    }
    return peakBytes;
  }

  private static long countCheckpointBytes(TestNode node) throws IOException {
    long byteCount = 0;
    for (Path path : node.listFiles("checkpoint-")) {
      try (DiskFile file = node.disk.openForReading(path)) {
        byteCount += file.getSize();
      }
    }
    return byteCount;
  }

  @Test
  void downloadAtTheQuotaKeepsItsCheckpointWhileCommitsContinue() throws IOException {
    TestNode node = startDownloadAtQuota();

    assertThat(node.listFiles("checkpoint-")).hasSize(2);
    assertThat(isServed(node, 300)).isTrue();
    TestConnection connection = node.createConnection();
    node.subscribe(connection, 300);
    assertThat(connection.getSentBatches()).isEqualTo(history.getBatches(300, 306));

    List<Path> checkpoints = node.listFiles("checkpoint-");
    scheduler.runForMillis(15_000);
    assertThat(node.listFiles("checkpoint-")).hasSize(1).doesNotContainAnyElementsOf(checkpoints);
  }

  @Test
  void heldCheckpointYieldsItsSpaceToARequestedOne() throws IOException {
    TestNode node = startDownloadAtQuota();
    node.environment.setPoolPaused("storage-background", true);

    var _ = node.startCheckpoint(false);
    continueDownload(node, 299);
    assertThat(scheduler.runUntil(node.storage::isWritingCheckpoint, SECONDS.toNanos(3))).isTrue();

    assertThat(isServed(node, 300)).isFalse();
  }

  @Test
  void downloadOfTenMinutesOutlastsARequestedCheckpoint() throws IOException {
    TestNode node = startDownloadAtQuota();

    CompletableFuture<Void> result = node.startCheckpoint(false);
    continueDownload(node, 600);

    assertThat(result).isCompleted();
    ExpectedFailure.assertFails(
        "the held checkpoint",
        () -> assertThat(isServed(node, 300)).as("the held checkpoint").isTrue());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestedCheckpointWaitsForTheDownloadThatHoldsItsSpace(boolean compactHistory)
      throws IOException {
    TestNode node = startDownloadAtQuota();

    CompletableFuture<Void> result = node.startCheckpoint(compactHistory);
    continueDownload(node, 240);
    assertThat(isServed(node, 300)).isTrue();
    assertThat(node.listFiles("checkpoint-")).hasSize(2);

    scheduler.runForMillis(15_000);
    assertThat(result).isCompleted();
    assertThat(isServed(node, 306)).isTrue();
    assertThat(node.storage.getFeed().getOldestRevision() == 306).isEqualTo(compactHistory);
  }

  @Test
  void checkpointRequestedDuringAWriteWaitsForADownload() throws IOException {
    TestNode node = startNodeWithCheckpointOfHalfTheQuota();
    renewHold(node, 300);
    node.environment.setPoolPaused("storage-background", true);
    node.commitThrough(301);
    var _ = node.startCheckpoint(false);
    node.commitThrough(302);
    CompletableFuture<Void> result = node.startCheckpoint(false);
    node.environment.setPoolPaused("storage-background", false);

    continueDownload(node, 20);
    assertThat(result).isNotDone();
    assertThat(isServed(node, 300)).isTrue();
    assertThat(node.listFiles("checkpoint-")).hasSize(2);

    scheduler.runForMillis(15_000);
    assertThat(result).isCompleted();
    assertThat(isServed(node, 302)).isTrue();
  }

  @Test
  void checkpointDoesNotWaitForADownloadThatTheNewestOneServes() throws IOException {
    TestNode node = startNodeWithCheckpointOfHalfTheQuota();
    for (int count = 0; count < 3; count++) {
      CompletableFuture<Void> result = node.startCheckpoint(false);
      continueDownload(node, 5);
      assertThat(result).isCompleted();
    }
  }

  @Test
  void heldCheckpointYieldsItsSpaceOnceTheHeadroomIsUsedUp() throws IOException {
    TestNode node = startDownloadAtQuota();
    long usedBytes = node.storage.getRequiredDiskBytes();

    node.storage.setDiskQuota(usedBytes - 1, usedBytes);
    scheduler.runForMillis(3000);

    assertThat(isServed(node, 300)).isFalse();
    assertThat(isServed(node, 306)).isTrue();
  }

  @Test
  void historyThatOnlyAHoldKeepsDoesNotCountAgainstTheQuota() throws IOException {
    TestNode heldNode = startNode(10);
    TestNode otherNode = startNode(10);
    renewHold(heldNode, 10);
    for (TestNode node : List.of(heldNode, otherNode)) {
      node.commitThrough(60);
      node.writeCheckpoint(false);
    }

    assertThat(heldNode.storage.getDiskBytes()).isGreaterThan(otherNode.storage.getDiskBytes());
    assertThat(heldNode.storage.getRequiredDiskBytes())
        .isEqualTo(otherNode.storage.getRequiredDiskBytes());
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

  /** Holds the checkpoint of revision 300, which fills the quota, during six more commits. */
  private TestNode startDownloadAtQuota() throws IOException {
    TestNode node = startNode(TestNode.SMALL_CONFIG.withMaxHistoryBytes(1 << 30), 300);
    node.writeCheckpoint(true);
    long quotaBytes = node.storage.getRequiredDiskBytes() - 4096;
    node.storage.setDiskQuota(quotaBytes, 2 * quotaBytes);
    for (int revision = 301; revision <= 306; revision++) {
      renewHold(node, 300);
      node.commitThrough(revision);
      scheduler.runForMillis(3000);
    }
    return node;
  }

  private TestNode startNodeWithCheckpointOfHalfTheQuota() throws IOException {
    TestNode node = startNode(TestNode.SMALL_CONFIG.withMaxHistoryBytes(1 << 30), 300);
    node.writeCheckpoint(true);
    try (DiskFile file = node.disk.openForReading(node.listFiles("checkpoint-").getFirst())) {
      node.storage.setDiskQuota(2 * file.getSize(), node.storage.getRequiredDiskBytes() * 4);
    }
    return node;
  }

  private void continueDownload(TestNode node, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      renewHold(node, 300);
      scheduler.runForMillis(1000);
    }
  }

  private static boolean isServed(TestNode node, long revision) {
    TestConnection connection = node.createConnection();
    node.storage
        .getSnapshotService()
        .handleRequest(connection, 1, new HoldRequest(revision, List.of()), () -> null);
    return connection.getSentMessages().contains(new HoldReply(true, false));
  }

  private static void renewHold(TestNode node, long revision) {
    node.storage
        .getSnapshotService()
        .handleRequest(
            node.createConnection(), 1, new HoldRequest(revision, List.of()), () -> null);
  }
}
