package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import io.revmirror.protocol.stream.Subscribe;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CompressedStreamTest extends StorageTestBase {
  CompressedStreamTest() {
    super(2000);
  }

  @Test
  void deliversStoredAndNewBatchesCompressed() throws IOException {
    TestNode node = startNode(300);
    TestConnection connection = node.createConnection();
    node.storage
        .getFeed()
        .subscribe(
            connection,
            1,
            new Subscribe(2, history.getHistoryHash(2), Subscribe.Mode.COMPRESSED_REPLICA));
    node.commitThrough(310);
    scheduler.runForMillis(10);

    assertThat(
            connection.getSentMessages().stream()
                .skip(1)
                .map(CompressedStreamTest::decompressFrame))
        .isEqualTo(history.getBatches(2, 310));
  }

  private static ChangeBatch decompressFrame(Message frame) {
    ByteWriter writer = new ByteWriter();
    frame.writeTo(writer);
    return CompressedBatchFrame.readFrom(new ByteReader(writer.toByteArray())).batch();
  }
}
