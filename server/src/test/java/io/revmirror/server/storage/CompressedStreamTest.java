package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.server.stream.Subscription;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompressedStreamTest extends StorageTestBase {
  private static final StorageConfig CONFIG = TestNode.SMALL_CONFIG.withSegmentBytes(16_384);
  private static final StorageConfig MEMORY_CONFIG =
      StorageConfig.createDefault(CONFIG.dataDirectory());

  /** After this time, history counts against the bandwidth budget. */
  private static final int PACED_AGE_MILLIS = 11_000;

  CompressedStreamTest() {
    super(2000);
  }

  @Test
  void deliversStoredAndNewBatchesCompressed() throws IOException {
    TestNode node = startNode(300);
    for (int count = 0; count < 15; count++) {
      node.subscribe(node.createConnection(), 300);
    }
    TestConnection connection = subscribeCompressed(node, history.getHistoryHash(2));
    node.commitThrough(310);
    scheduler.runForMillis(50);

    assertThat(getReceivedBatches(connection)).isEqualTo(history.getBatches(2, 310));
    assertThat(connection.getSentBatches()).isEmpty();
  }

  @Test
  void subscribersReadingTheLogShareTheBandwidthBudget() throws IOException {
    TestNode node = startNode(CONFIG.withSnapshotBytesPerSecond(1_000_000), 302);
    scheduler.runForMillis(PACED_AGE_MILLIS);
    TestConnection first = subscribeCompressed(node, history.getHistoryHash(2));
    TestConnection second = subscribeCompressed(node, history.getHistoryHash(2));

    scheduler.runForMillis(600);
    assertThat(getReceivedBatches(first)).hasSizeBetween(130, 170);
    assertThat(getReceivedBatches(second)).hasSizeBetween(130, 170);

    scheduler.runForMillis(700);
    assertThat(getReceivedBatches(first)).isEqualTo(history.getBatches(2, 302));
    assertThat(getReceivedBatches(second)).isEqualTo(history.getBatches(2, 302));
    assertThat(first.getSentMessages()).hasSizeLessThan(60);
  }

  @Test
  void onlyHistoryOlderThanTenSecondsIsPaced() throws IOException {
    TestNode node = startNode(CONFIG.withSnapshotBytesPerSecond(1000), 100);
    scheduler.runForMillis(PACED_AGE_MILLIS);
    node.commitThrough(400);
    TestConnection older = subscribeCompressed(node, history.getHistoryHash(2));
    TestConnection recent = node.createConnection();
    subscribeCompressed(node, recent, 100, history.getHistoryHash(100));

    scheduler.runForMillis(50);

    assertThat(getReceivedBatches(older)).hasSizeLessThan(20);
    assertThat(getReceivedBatches(recent)).isEqualTo(history.getBatches(100, 400));
  }

  @Test
  void mergesTheBacklogOfASubscriberThatIsBehindInMemory() throws IOException {
    TestNode node = startNode(MEMORY_CONFIG, 2);
    TestConnection connection = node.createConnection();
    Subscription subscription = subscribeCompressed(node, connection, 2, history.getHistoryHash(2));
    connection.setMaxSentCount(1);
    node.commitThrough(270);

    connection.setMaxSentCount(Integer.MAX_VALUE);
    subscription.resume();
    node.commitThrough(280);
    scheduler.runForMillis(50);

    assertThat(getReceivedBatches(connection)).isEqualTo(history.getBatches(2, 280));
    // Two frames of 256 KiB end the backlog. The rest is small, and is not compressed.
    List<Message> frames = connection.getSentMessages().stream().skip(1).toList();
    assertThat(frames.subList(0, 2)).hasOnlyElementsOfType(CompressedBatchFrame.class);
    assertThat(frames.subList(2, frames.size()))
        .hasSizeBetween(10, 40)
        .hasOnlyElementsOfType(BatchFrame.class);
  }

  @Test
  void mergesNothingForAConnectionThatHasNotBeenFull() throws IOException {
    TestConnection connection =
        subscribeCompressed(startNode(MEMORY_CONFIG, 400), history.getHistoryHash(2));

    scheduler.runForMillis(50);

    assertThat(connection.getSentBatches()).isEqualTo(history.getBatches(2, 400));
  }

  @Test
  void stopsMergingOnceTheConnectionStaysWritable() throws IOException {
    TestNode node = startNode(MEMORY_CONFIG, 2);
    TestConnection connection = node.createConnection();
    Subscription subscription = subscribeCompressed(node, connection, 2, history.getHistoryHash(2));
    connection.setMaxSentCount(1);
    node.commitThrough(1500);

    connection.setMaxSentCount(Integer.MAX_VALUE);
    subscription.resume();
    scheduler.runForMillis(50);

    assertThat(getReceivedBatches(connection)).isEqualTo(history.getBatches(2, 1500));
    assertThat(connection.getSentMessages())
        .filteredOn(CompressedBatchFrame.class::isInstance)
        .hasSize(8);
  }

  @Test
  void sendsNoBatchFromMemoryToASubscriberWithADifferentHistory() throws IOException {
    TestConnection connection = subscribeCompressed(startNode(MEMORY_CONFIG, 200), 12345);

    scheduler.runForMillis(100);

    assertThat(connection.getSentMessages()).hasSize(2);
    assertLastFailure(connection, ErrorCode.HISTORY_MISMATCH);
  }

  @Test
  void subscriberCatchesUpWithABudgetBelowTheWriteRate() throws IOException {
    TestNode node = startNode(CONFIG.withSnapshotBytesPerSecond(1000), 300);
    scheduler.runForMillis(PACED_AGE_MILLIS);
    TestConnection connection = subscribeCompressed(node, history.getHistoryHash(2));

    node.commitThrough(3000);

    assertThat(getReceivedBatches(connection)).hasSizeGreaterThan(2600);
  }

  @Test
  void sendsNoPreparedFrameToASubscriberWithADifferentHistory() throws IOException {
    TestConnection connection = subscribeCompressed(startNode(CONFIG, 30), 12345);

    scheduler.runForMillis(100);

    assertThat(connection.getSentMessages()).hasSize(2);
    assertLastFailure(connection, ErrorCode.HISTORY_MISMATCH);
  }

  private static TestConnection subscribeCompressed(TestNode node, long historyHash) {
    TestConnection connection = node.createConnection();
    subscribeCompressed(node, connection, 2, historyHash);
    return connection;
  }

  private static Subscription subscribeCompressed(
      TestNode node, TestConnection connection, long revision, long historyHash) {
    Subscribe request = new Subscribe(revision, historyHash, Subscribe.Mode.COMPRESSED_REPLICA);
    return node.storage.getFeed().subscribe(connection, 1, request, () -> true);
  }

  private static List<ChangeBatch> getReceivedBatches(TestConnection connection) {
    return connection.getSentMessages().stream()
        .skip(1)
        .flatMap(frame -> decodeFrame(frame).stream())
        .toList();
  }

  private static List<ChangeBatch> decodeFrame(Message frame) {
    if (frame instanceof BatchFrame(ChangeBatch batch)) {
      return List.of(batch);
    }
    ByteWriter writer = new ByteWriter();
    frame.writeTo(writer);
    return CompressedBatchFrame.readFrom(new ByteReader(writer.toByteArray())).batches();
  }
}
