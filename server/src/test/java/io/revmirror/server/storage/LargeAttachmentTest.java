package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.disk.DiskFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Checkpoints whose session table exceeds a frame, or the trailer of a file. */
class LargeAttachmentTest extends StorageTestBase {
  private static final int REVISION = 10;

  LargeAttachmentTest() {
    super(600);
  }

  @Test
  void nodeInstallsACheckpointWhoseAttachmentExceedsAFrame() throws IOException {
    TestNode source = startNodeWithAttachment(33 << 20);
    TestNode node = startNode(1);

    node.installCheckpointOf(source);

    assertThat(node.computeDigest()).isEqualTo(history.computeDigest(REVISION));
  }

  @Test
  void checkpointThatCouldNotBeReadLeavesNoFile() throws IOException {
    TestNode node = startNode(REVISION);
    List<Path> files = node.listFiles("checkpoint-");
    node.stateAttachment = new byte[128 << 20];

    node.writeCheckpoint(false);

    assertThat(node.storage.getCheckpointFailureCount()).isEqualTo(1);
    assertThat(node.listFiles("checkpoint-")).isEqualTo(files);
  }

  @Test
  void nodeDeletesTheUnreadableCheckpointsOfAnEarlierVersionFromAFullDisk() throws IOException {
    TestNode node = startNodeWithAttachment(1);
    node.commitThrough(2 * REVISION);
    List<Path> files = node.listFiles("checkpoint-");
    String name = files.getLast().getFileName().toString();
    Path unreadable = files.getLast().resolveSibling(name.substring(0, name.length() - 1) + "9");
    int trailerBytes = 129 << 20;
    try (DiskFile file = node.disk.openForWriting(unreadable)) {
      ByteWriter content = new ByteWriter().writeInt(0x52564D53).writeInt(1);
      file.write(0, content.writeRaw(new byte[trailerBytes]).writeInt(trailerBytes).toByteArray());
    }
    node.disk.setCapacityBytes(node.disk.getUsedBytes());

    node.restart();

    assertThat(node.recovered.hardState().damaged()).isFalse();
    assertThat(node.recovered.log().getLastPosition().index()).isEqualTo(2 * REVISION);
    assertThat(node.listFiles("checkpoint-")).isEqualTo(files);
  }

  private TestNode startNodeWithAttachment(int attachmentBytes) throws IOException {
    TestNode node = startNode(REVISION);
    node.stateAttachment = new byte[attachmentBytes];
    new SplittableRandom(1).nextBytes(node.stateAttachment);
    node.writeCheckpoint(false);
    return node;
  }
}
