package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import io.revmirror.protocol.stream.Subscribe;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompressedStreamTest extends StorageTestBase {
  private static final StorageConfig CONFIG = TestNode.SMALL_CONFIG.withSegmentBytes(16_384);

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
  }

  @Test
  void subscribersReadingTheLogShareTheBandwidthBudget() throws IOException {
    TestNode node = startNode(CONFIG.withSnapshotBytesPerSecond(1_000_000), 302);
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
  void subscriberCatchesUpWithABudgetBelowTheWriteRate() throws IOException {
    TestNode node = startNode(CONFIG.withSnapshotBytesPerSecond(1000), 300);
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
    Subscribe request = new Subscribe(2, historyHash, Subscribe.Mode.COMPRESSED_REPLICA);
    node.storage.getFeed().subscribe(connection, 1, request, () -> true);
    return connection;
  }

  private static List<ChangeBatch> getReceivedBatches(TestConnection connection) {
    return connection.getSentMessages().stream()
        .skip(1)
        .flatMap(frame -> decompressFrame(frame).stream())
        .toList();
  }

  private static List<ChangeBatch> decompressFrame(Message frame) {
    ByteWriter writer = new ByteWriter();
    frame.writeTo(writer);
    return CompressedBatchFrame.readFrom(new ByteReader(writer.toByteArray())).batches();
  }
}
