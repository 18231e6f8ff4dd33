package io.revmirror.server.storage;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.snapshot.HoldRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Full disks, and syncs that fail or stall. */
class DiskFailureTest extends StorageTestBase {
  DiskFailureTest() {
    super(600);
  }

  @Test
  void nothingIsAcknowledgedAfterAFailedSync() throws IOException {
    TestNode node = startNode(3);
    node.disk.failNextSync();

    node.commitThrough(6);

    assertThat(node.failure).hasMessageContaining("sync failure");
    assertThat(node.acknowledged.lastPosition().index()).isEqualTo(3);
  }

  @Test
  void entryRecoveredFromThePageCacheAfterAFailedSyncIsMadeDurable() throws IOException {
    TestNode node = startNode(3);
    node.disk.failNextSync();
    node.commitThrough(4);
    node.restart();
    assertThat(node.recovered.log().getLastPosition().index()).isEqualTo(4);

    node.disk.losePower();
    node.restart();

    assertThat(node.recovered.log().getLastPosition().index()).isEqualTo(4);
  }

  @Test
  void writesDuringAStalledSyncShareOneWriteAndOneSync() throws IOException {
    TestNode node = startNode(2);
    node.environment.setPoolPaused("log-writer", true);
    node.commitThrough(5);
    assertThat(node.acknowledged.lastPosition().index()).isEqualTo(2);

    node.disk.failAfterOperations(3); // The write, the sync and the marker.
    node.environment.setPoolPaused("log-writer", false);
    scheduler.runForMillis(1);

    assertThat(node.acknowledged.lastPosition().index()).isEqualTo(5);
  }

  @Test
  void checkpointOnAFullDiskKeepsTheLogAndIsRetried() throws IOException {
    TestNode node = startNode(40);
    List<Path> files = node.disk.listFiles();
    node.disk.setCapacityBytes(node.disk.getUsedBytes() + 1000);

    node.writeCheckpoint(true);
    assertThat(node.disk.listFiles()).isEqualTo(files);
    assertThat(node.failure).isNull();
    assertThat(node.storage.getCheckpointFailureCount()).isEqualTo(1);
    scheduler.runForMillis(10_000);
    assertThat(node.storage.getCheckpointFailureCount()).isEqualTo(3);

    node.disk.setCapacityBytes(Long.MAX_VALUE);
    scheduler.runForMillis(10_000);
    assertThat(node.storage.getCheckpointFailureCount()).isZero();
    assertThat(node.storage.getFeed().getOldestRevision())
        .as("the retry completes the compaction")
        .isEqualTo(40);
    node.restart();
    assertThat(node.getRevision()).isEqualTo(40);
  }

  @Test
  void checkpointThatFitsOnlyInTheLastFreeSpaceIsWritten() throws IOException {
    TestNode node = startNode(40);
    scheduler.runForMillis(2000);
    node.disk.setCapacityBytes(node.disk.getUsedBytes() + 30_000);

    node.writeCheckpoint(true);

    assertThat(node.storage.getCheckpointFailureCount()).isZero();
    scheduler.runForMillis(2000);
    node.restart();
    assertThat(node.getRevision()).isEqualTo(40);
  }

  @Test
  void prewrittenSegmentDoesNotTakeMostOfTheFreeSpace() throws IOException {
    TestNode node = startNode(11);
    scheduler.runForMillis(2000);
    long usedBytes = node.disk.getUsedBytes();
    node.disk.setCapacityBytes(usedBytes + node.config.segmentBytes() * 3L / 2);

    node.commitThrough(18);
    scheduler.runForMillis(2000);

    assertThat(node.failure).isNull();
    assertThat(node.disk.getUsedBytes()).isLessThan(usedBytes + node.config.segmentBytes());
  }

  @Test
  void deletesKeepWaitingForASlowCheckpoint() throws IOException {
    TestNode node = startNode(100);
    node.environment.setPoolPaused("checkpoint-writer", true);
    node.storage.setDiskQuota(16_384, 24_576);
    assertThat(node.storage.checkOverdueCheckpoint()).isTrue();

    scheduler.runForMillis(46_000);
    boolean isWaiting = node.storage.checkOverdueCheckpoint();
    node.environment.setPoolPaused("checkpoint-writer", false);
    assertThat(isWaiting).as("isWaiting").isTrue();
  }

  @Test
  void overdueCheckpointFollowsAnOutdatedOneWithinOneRetentionInterval() throws IOException {
    TestNode node = startNode(3);
    node.environment.setPoolPaused("checkpoint-writer", true);
    var outdatedCheckpoint = node.startCheckpoint(false);
    node.commitThrough(100);
    node.storage.setDiskQuota(16_384, 24_576);
    node.environment.setPoolPaused("checkpoint-writer", false);
    scheduler.runUntilDone(outdatedCheckpoint);
    assertThat(node.storage.checkOverdueCheckpoint()).isTrue();

    assertThat(scheduler.runUntil(() -> !node.storage.checkOverdueCheckpoint(), SECONDS.toNanos(1)))
        .isTrue();
  }

  @Test
  void waitForAnOverdueCheckpointTimesOutIfItKeepsFailing() throws IOException {
    TestNode node = startNode(100);
    node.disk.setCapacityBytes(node.disk.getUsedBytes() + 1000);
    node.storage.setDiskQuota(16_384, 24_576);
    assertThat(node.storage.checkOverdueCheckpoint()).isTrue();

    scheduler.runForMillis(44_000);
    assertThat(node.storage.checkOverdueCheckpoint()).isTrue();
    scheduler.runForMillis(2000);
    assertThat(node.storage.checkOverdueCheckpoint()).isFalse();
    assertThat(node.storage.getCheckpointFailureCount()).isPositive();
  }

  @Test
  void startDeletesASupersededCheckpointThatFillsTheDisk() throws IOException {
    TestNode node = startNode(100);
    node.writeCheckpoint(false);
    node.storage
        .getSnapshotService()
        .handleRequest(node.createConnection(), 1, new HoldRequest(100, List.of()), () -> null);
    node.commitThrough(101);
    node.writeCheckpoint(false);
    assertThat(node.listFiles("checkpoint-")).hasSize(2);
    node.disk.setCapacityBytes(node.disk.getUsedBytes());

    node.restart();
    node.commitThrough(120);

    assertThat(node.failure).isNull();
    assertThat(node.acknowledged.lastPosition().index()).isEqualTo(120);
  }

  @Test
  void checkpointWhoseRenameCannotBeSyncedLeavesNoFile() throws IOException {
    TestNode node = startNode(4);
    scheduler.runForMillis(2000);
    node.disk.failNextDirectorySync();

    node.writeCheckpoint(false);

    assertThat(node.storage.getCheckpointFailureCount()).isEqualTo(1);
    assertThat(node.listFiles("checkpoint-")).isEmpty();
  }

  @Test
  void deletedMarkerIsRecreatedAndKeptCurrent() throws IOException {
    TestNode node = startNode(3);
    Path markerPath =
        node.config
            .markerDirectory()
            .resolve(node.disk.listNames(node.config.markerDirectory()).getFirst());
    node.disk.delete(markerPath);
    scheduler.runForMillis(1500);
    node.commitThrough(5);
    node.restart();
    assertThat(node.recovered.marker()).isEqualTo(node.acknowledged);

    node.disk.delete(markerPath);
    scheduler.runForMillis(1500);
    node.restart();
    assertThat(node.recovered.marker()).as("deleted before any write").isEqualTo(node.acknowledged);
  }

  @Test
  void fullDiskStopsTheLogWithoutLosingAcknowledgedEntries() throws IOException {
    TestNode node = startNode(11);
    node.disk.setCapacityBytes(node.disk.getUsedBytes());

    node.commitThrough(40);
    assertThat(node.failure).hasMessageContaining("No space left");

    node.disk.losePower();
    node.restart();
    assertThat(
            node.acknowledged.isReachedBy(
                node.recovered.hardState(), node.recovered.log().getLastPosition()))
        .isTrue();
  }
}
