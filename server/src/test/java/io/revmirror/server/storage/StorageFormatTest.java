package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.transfer.DownloadOptions;
import io.revmirror.protocol.transfer.FileSink;
import io.revmirror.protocol.transfer.SnapshotDownload;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageFormatTest extends StorageTestBase {
  private static final Path BACKUP_FILE = Path.of("/data/backup");

  StorageFormatTest() {
    super(600);
  }

  @Test
  void refusesToFormatAUsedDirectory() throws IOException {
    TestNode node = startNode(5);
    node.close();

    assertThatThrownBy(
            () ->
                StorageFormat.formatDirectory(
                    TestNode.SMALL_CONFIG, node.disk, node.identity, TestNode.MEMBERSHIP))
        .hasMessageContaining("already holds");
  }

  @Test
  void refusesADirectoryThatIsInUseOrBelongsToAnotherNode(@TempDir Path path) throws IOException {
    NodeIdentity identity = new NodeIdentity(TestNode.CLUSTER_ID, 1);
    try (var _ = DataDirectory.open(new LocalDisk(), path, identity)) {
      assertThatThrownBy(() -> DataDirectory.open(new LocalDisk(), path, identity))
          .hasMessageContaining("locked");
    }
    assertThatThrownBy(
            () ->
                DataDirectory.open(new LocalDisk(), path, new NodeIdentity(TestNode.CLUSTER_ID, 2)))
        .hasMessageContaining("belongs to node 1");
  }

  @Test
  void restoresABackupAtAHigherRevision() throws IOException {
    TestNode node = createNodeWithOnlyABackup();

    StorageFormat.restoreDirectory(
        TestNode.SMALL_CONFIG,
        node.disk,
        node.identity,
        TestNode.MEMBERSHIP,
        BACKUP_FILE,
        1000,
        new byte[0],
        _ -> false);
    node.start();

    assertThat(node.getRevision()).isEqualTo(1000);
    assertThat(node.computeDigest()).isEqualTo(history.computeDigest(20));
    assertThat(node.recovered.hardState().damaged()).isFalse();
    assertThat(node.recovered.snapshot().membership()).isEqualTo(TestNode.MEMBERSHIP);
  }

  @Test
  void restoreThatIsKilledAtAnyOperationCanBeRepeated() throws IOException {
    TestNode node = createNodeWithOnlyABackup();
    Path dataDirectory = TestNode.SMALL_CONFIG.dataDirectory();
    SimulatedDisk.Image image = node.disk.copyImage();
    NodeIdentity firstIdentity = new NodeIdentity(new UUID(7, 7), node.identity.nodeId());
    for (int operationCount = 0; ; operationCount++) {
      node.disk.restoreImage(image);
      node.disk.failAfterOperations(operationCount);
      Throwable failure = catchThrowable(() -> restoreBackup(node, firstIdentity));
      node.disk.crashProcess();
      if (failure == null) {
        assertThatThrownBy(() -> restoreBackup(node, node.identity))
            .hasMessageContaining("already holds");
        return;
      }
      // Only the last operation, a sync, can fail after the restore is complete.
      if (!node.disk.exists(dataDirectory.resolve("hard-state"))
          || node.disk.exists(dataDirectory.resolve("restoring"))) {
        if (DataDirectory.isUsed(node.disk, dataDirectory)) {
          assertThatThrownBy(() -> DataDirectory.open(node.disk, dataDirectory, firstIdentity))
              .hasMessageContaining("interrupted restore");
        }
        restoreBackup(node, node.identity);
        node.start();
        assertThat(node.computeDigest()).isEqualTo(history.computeDigest(20));
        assertThat(node.recovered.hardState().damaged()).isFalse();
        node.close();
      }
    }
  }

  @Test
  void completeRestoreCanBeRepeatedUntilANodeOpensIt() throws IOException {
    TestNode node = createNodeWithOnlyABackup();
    NodeIdentity firstIdentity = new NodeIdentity(new UUID(7, 7), node.identity.nodeId());
    restoreBackup(node, firstIdentity);
    SimulatedDisk.Image image = node.disk.copyImage();
    boolean isKilled = true;
    for (int operationCount = 0; isKilled; operationCount++) {
      node.disk.restoreImage(image);
      node.disk.failAfterOperations(operationCount);
      isKilled =
          catchThrowable(() -> restoreBackup(node, firstIdentity, /* isReplaceable= */ true))
              != null;
      node.disk.crashProcess();

      restoreBackup(node, node.identity, /* isReplaceable= */ true);
      node.start();
      assertThat(node.computeDigest()).isEqualTo(history.computeDigest(20));
      node.close();
      assertThatThrownBy(() -> restoreBackup(node, node.identity, /* isReplaceable= */ true))
          .hasMessageContaining("already holds");
    }
  }

  @Test
  void damagedBackupLeavesTheDirectoryUnused() throws IOException {
    TestNode node = createNodeWithOnlyABackup();
    node.disk.corruptByte(BACKUP_FILE, 100);

    assertThatThrownBy(
            () ->
                StorageFormat.restoreDirectory(
                    TestNode.SMALL_CONFIG,
                    node.disk,
                    node.identity,
                    TestNode.MEMBERSHIP,
                    BACKUP_FILE,
                    1000,
                    new byte[0],
                    _ -> false))
        .isInstanceOf(MalformedDataException.class);
    assertThat(DataDirectory.isUsed(node.disk, TestNode.SMALL_CONFIG.dataDirectory())).isFalse();
  }

  private static void restoreBackup(TestNode node, NodeIdentity identity) throws IOException {
    restoreBackup(node, identity, /* isReplaceable= */ false);
  }

  private static void restoreBackup(TestNode node, NodeIdentity identity, boolean isReplaceable)
      throws IOException {
    StorageFormat.restoreDirectory(
        TestNode.SMALL_CONFIG,
        node.disk,
        identity,
        TestNode.MEMBERSHIP,
        BACKUP_FILE,
        1000,
        new byte[0],
        _ -> isReplaceable);
  }

  private TestNode createNodeWithOnlyABackup() throws IOException {
    TestNode source = startNode(20);
    source.writeCheckpoint(false);
    TestNode node = startNode(1);
    node.close();
    node.disk.wipeFiles();
    SimulatedProcess client = startClientProcess();
    DownloadOptions options =
        new DownloadOptions(List.of(source.endpoint), Hello.forClient(null, "backup"), 20, 0, 0);
    scheduler.runUntilDone(
        SnapshotDownload.start(
                client,
                client.createEventLoop("loop"),
                client.createWorkerPool("worker", 1),
                options,
                manifest -> new FileSink(node.disk, BACKUP_FILE, manifest))
            .getResult());
    return node;
  }
}
