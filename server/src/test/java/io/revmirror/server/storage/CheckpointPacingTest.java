package io.revmirror.server.storage;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.snapshot.HoldRequest;
import java.io.IOException;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each checkpoint has ten chunks, which the write rate limit alone spreads over 165 ms. */
class CheckpointPacingTest extends StorageTestBase {
  CheckpointPacingTest() {
    super(100_000);
  }

  @Test
  void spreadsAWriteAfterALongIntervalButNotAfterAShortOne() throws IOException {
    TestNode node = startNode(110);
    scheduler.runForMillis(10_000);

    CompletableFuture<Void> first = node.startCheckpoint(false);
    scheduler.runForMillis(400);
    assertThat(first).isNotDone();
    assertThat(node.storage.describeActivity()).matches("writing a checkpoint, [6-9][0-9]%");
    scheduler.runForMillis(150);
    assertThat(first).isCompleted();
    assertThat(node.storage.describeActivity()).isEmpty();

    CompletableFuture<Void> second = node.startCheckpoint(false);
    scheduler.runForMillis(200);
    assertThat(second).isCompleted();
  }

  @Test
  void downloadOfTheSameRevisionFromAnotherNodeEndsThePacing() throws IOException {
    TestNode node = startNode(110);
    scheduler.runForMillis(10_000);
    CompletableFuture<Void> result = node.startCheckpoint(false);

    node.storage
        .getSnapshotService()
        .handleRequest(node.createConnection(), 1, new HoldRequest(110, List.of()), () -> null);
    scheduler.runForMillis(100);

    assertThat(result).isCompleted();
  }

  @Test
  void overdueCheckpointIsNotPacedAndEndsTheWaitEvenAboveTheQuota() throws IOException {
    TestNode node = startNode(110);
    scheduler.runForMillis(10_000);
    CompletableFuture<Void> result = node.startCheckpoint(false);
    assertThat(node.storage.checkOverdueCheckpoint()).isFalse();

    node.storage.setDiskQuota(1 << 20, 2 << 20);
    assertThat(node.storage.checkOverdueCheckpoint()).isTrue();
    scheduler.runForMillis(100);

    assertThat(result).isCompleted();
    assertThat(node.storage.getRequiredDiskBytes()).isGreaterThan(2 << 20);
    assertThat(node.storage.checkOverdueCheckpoint()).isFalse();
  }

  @Test
  void downloadAndOwnCheckpointDoNotTakeSpaceAtOnce() throws IOException {
    TestNode source = startNode(120);
    source.writeCheckpoint(false);
    TestNode node = startNode(110);
    scheduler.runForMillis(10_000);
    CompletableFuture<Void> checkpoint = node.startCheckpoint(false);
    scheduler.runUntil(() -> !node.listFiles("checkpoint-").isEmpty(), SECONDS.toNanos(1));
    var download = node.storage.downloadCheckpoint(List.of(source.endpoint), 111);
    IntSummaryStatistics fileCounts = new IntSummaryStatistics();
    while (!download.isDone() && !checkpoint.isDone()) {
      fileCounts.accept(node.listFiles("checkpoint-").size());
      scheduler.runForMillis(1);
    }
    scheduler.runUntilDone(download).engine().close();
    scheduler.runForMillis(1000);

    assertThat(fileCounts.getMax()).as("fileCount").isLessThan(2);
  }

  @Test
  void checkpointsAroundADownloadNeedSpaceForOnlyTwoFiles() throws IOException {
    TestNode source = startNode(120);
    source.writeCheckpoint(false);
    TestNode node = startNode(109);
    node.writeCheckpoint(false);
    node.commitThrough(110);
    CompletableFuture<Void> earlier = node.startCheckpoint(false);
    var download = node.storage.downloadCheckpoint(List.of(source.endpoint), 111);
    CompletableFuture<Void> later = node.startCheckpoint(false);

    int fileCount = measureMaxFileCount(node, CompletableFuture.allOf(earlier, download, later));
    download.join().engine().close();

    assertThat(fileCount).isEqualTo(2);
  }

  @Test
  void checkpointWaitsForTheDeletionOfASupersededOne() throws IOException {
    TestNode node = startNode(109);
    node.writeCheckpoint(false);
    node.commitThrough(110);
    var _ = node.startCheckpoint(false);

    assertThat(measureMaxFileCount(node, node.startCheckpoint(false))).isEqualTo(2);
  }

  @Test
  void logIsWrittenWhileACheckpointThatDoesNotFitIsAtItsLargest() throws IOException {
    TestNode node = startNode(110);
    scheduler.runForMillis(10_000);
    long usedBytes = node.disk.getUsedBytes();
    node.disk.setCapacityBytes(usedBytes + (6 << 20));
    CompletableFuture<Void> checkpoint = node.startCheckpoint(false);
    scheduler.runUntil(
        () -> checkpoint.isDone() || node.disk.getUsedBytes() > usedBytes + (4 << 20),
        SECONDS.toNanos(60));
    node.environment.setPoolPaused("checkpoint-writer", true);

    node.commitThrough(135);
    node.environment.setPoolPaused("checkpoint-writer", false);
    scheduler.runUntil(checkpoint::isDone, SECONDS.toNanos(60));

    assertThat(node.failure).isNull();
    assertThat(node.acknowledged.lastPosition().index()).isEqualTo(135);
    assertThat(checkpoint).isCompletedExceptionally();
  }

  @Test
  void waitingRequestEndsThePacing() throws IOException {
    TestNode node = startNode(110);
    scheduler.runForMillis(10_000);

    CompletableFuture<Void> first = node.startCheckpoint(false);
    CompletableFuture<Void> second = node.startCheckpoint(false);
    scheduler.runForMillis(10);

    assertThat(first).isCompleted();
    scheduler.runUntilDone(second);
  }

  private int measureMaxFileCount(TestNode node, CompletableFuture<?> operation) {
    IntSummaryStatistics fileCounts = new IntSummaryStatistics();
    scheduler.runUntil(
        () -> {
          fileCounts.accept(node.listFiles("checkpoint-").size());
          return operation.isDone();
        },
        SECONDS.toNanos(60));
    assertThat(operation).isCompleted();
    return fileCounts.getMax();
  }
}
