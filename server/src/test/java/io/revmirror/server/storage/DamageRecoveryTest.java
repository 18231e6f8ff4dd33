package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.raft.model.HardState;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.RecoveredState;
import io.revmirror.raft.model.SnapshotMetadata;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage is either covered by a checkpoint or reported; it never yields a wrong entry. */
class DamageRecoveryTest extends StorageTestBase {
  /** An offset inside the first group of a segment. */
  private static final int FIRST_GROUP_OFFSET = 100;

  DamageRecoveryTest() {
    super(600);
  }

  @Test
  void tornTailIsNotDamage() throws IOException {
    TestNode node = startNode(4);
    node.disk.failAfterOperations(1);
    node.commitThrough(5);
    Path segment = node.listFiles("log-").get(1);
    node.disk.corruptByte(segment, 2400);

    node.restart();

    assertThat(node.recovered.log().getLastPosition().index()).isEqualTo(4);
    assertThat(isVerified(node)).isTrue();
  }

  @Test
  void corruptLastGroupIsDetectedByTheMarker() throws IOException {
    TestNode node = startNode(5);
    node.disk.corruptByte(node.listFiles("log-").get(1), 2400);

    node.restart();

    assertThat(node.recovered.log().getLastPosition().index()).isEqualTo(4);
    assertThat(isVerified(node)).isFalse();
  }

  @Test
  void corruptionInTheMiddleIsDamageUntilTheNodeIsRepaired() throws IOException {
    TestNode node = startNode(18);
    Path segment = node.listFiles("log-").get(1);
    node.disk.corruptByte(segment, 1000);
    byte[] damagedContent = node.disk.copyImage().files().get(segment);

    node.restart();
    node.disk.losePower();
    node.restart();

    assertThat(node.recovered.hardState()).isEqualTo(new HardState(2, 0, true));
    assertThat(node.recovered.log().getLastPosition().index()).isEqualTo(2);
    assertThat(node.disk.copyImage().files().get(Path.of(segment + ".damaged")))
        .isEqualTo(damagedContent);

    node.commitThrough(25);
    node.restart();
    assertThat(isVerified(node)).isTrue();
    assertThat(node.listFiles("log-")).noneMatch(path -> path.toString().endsWith(".damaged"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void missingSegmentIsDamage(int segmentIndex) throws IOException {
    TestNode node = startNode(18);
    node.disk.delete(node.listFiles("log-").get(segmentIndex));

    node.restart();

    assertThat(node.recovered.hardState().damaged()).isTrue();
  }

  @Test
  void corruptionBeforeTheCheckpointCostsOnlyHistory() throws IOException {
    TestNode node = startNode(TestNode.SMALL_CONFIG.withMaxHistoryBytes(1 << 20), 18);
    node.writeCheckpoint(false);
    node.commitThrough(25);
    node.disk.corruptByte(node.listFiles("log-").get(1), FIRST_GROUP_OFFSET);

    node.restart();
    node.applyThrough(25);

    assertThat(isVerified(node)).isTrue();
    assertThat(node.scanHistory()).isEqualTo(history.getBatches(2, 25));
  }

  /** The checkpoint of revision 13 lies inside a segment, which is the last one at revision 14. */
  @ParameterizedTest
  @ValueSource(ints = {14, 25})
  void corruptionOfAnyGroupThatTheCheckpointCoversLosesNoEntry(int lastRevision)
      throws IOException {
    TestNode node = startNode(TestNode.SMALL_CONFIG.withMaxHistoryBytes(1 << 20), 13);
    node.writeCheckpoint(false);
    SimulatedDisk.Image coveredImage = node.disk.copyImage();
    List<Path> segments = node.listFiles("log-");
    node.commitThrough(lastRevision);
    SimulatedDisk.Image image = node.disk.copyImage();

    for (Path segment : segments) {
      byte[] coveredBytes = coveredImage.files().get(segment);
      for (int offset = 0; offset < coveredBytes.length; offset += 37) {
        if (coveredBytes[offset] != 0) {
          node.close();
          node.disk.restoreImage(image);
          node.disk.corruptByte(segment, offset);
          node.start();
          node.applyThrough(lastRevision);
          assertThat(node.recovered.hardState().damaged())
              .as("%s at offset %d", segment, offset)
              .isFalse();
          assertThat(node.recovered.log().getLastPosition().index()).isEqualTo(lastRevision);
          node.commitThrough(lastRevision + 1);
          node.restart();
          node.applyThrough(lastRevision + 1);

          assertThat(isVerified(node)).isTrue();
          assertThat(node.scanHistory())
              .endsWith(history.getBatches(13, lastRevision + 1).toArray(ChangeBatch[]::new));
        }
      }
    }
  }

  @Test
  void corruptionFoundWhileReadingStopsTheNode() throws IOException {
    TestNode node = startNode(18);
    node.disk.corruptByte(node.listFiles("log-").get(1), FIRST_GROUP_OFFSET);
    TestConnection connection = node.createConnection();

    node.subscribe(connection, 1);

    assertThat(connection.getSentBatches()).isEmpty();
    assertLastFailure(connection, ErrorCode.STORAGE_FAILURE);
    assertThat(node.failure).hasMessageContaining("is corrupt at offset 0");
  }

  @Test
  void damagedCheckpointIsRebuiltFromAnIntactLog() throws IOException {
    TestNode node = startNode(8);
    node.writeCheckpoint(false);
    node.disk.corruptByte(node.listFiles("checkpoint-").getFirst(), 100);

    node.restart();

    assertThat(node.recovered.snapshot()).isEqualTo(SnapshotMetadata.EMPTY);
    assertThat(isVerified(node)).isTrue();
  }

  @Test
  void damagedCheckpointAfterCompactionIsRepairedFromAnotherNode() throws IOException {
    TestNode node = startNode(30);
    node.writeCheckpoint(true);
    TestNode source = startNode(45);
    source.writeCheckpoint(true);
    node.disk.corruptByte(node.listFiles("checkpoint-").getFirst(), 100);

    node.restart();
    assertThat(node.recovered.hardState().damaged()).isTrue();
    assertThat(node.recovered.log().getLastPosition()).isEqualTo(LogPosition.ZERO);

    node.installCheckpointOf(source);
    node.commitThrough(47);
    node.restart();
    assertThat(isVerified(node)).isTrue();
    assertThat(node.computeDigest()).isEqualTo(history.computeDigest(45));
  }

  /** A known issue: journal/bug-read-error-stops-start.md. */
  @Test
  void nodeWithAnUnreadableLogStarts() throws IOException {
    TestNode node = startNode(30);
    for (Path path : node.listFiles("log-")) {
      node.disk.failReadsAt(path, 0);
    }

    ExpectedFailure.assertFails(
        "simulated I/O error", () -> assertThatCode(node::restart).doesNotThrowAnyException());
  }

  @Test
  void oldCopyOfADirectoryIsNotVerifiedAfterTheNodeRanFromAnotherPath() throws IOException {
    TestNode node = startNode(5);
    SimulatedDisk.Image image = node.disk.copyImage();
    node.disk
        .copyImage()
        .files()
        .forEach(
            (path, content) ->
                image.files().put(Path.of("/moved").resolve(path.getFileName()), content));
    node.disk.restoreImage(image);
    node.config = StorageConfig.createDefault(Path.of("/moved"));
    node.restart();
    assertThat(isVerified(node)).isTrue();
    node.commitThrough(8);

    node.config = TestNode.SMALL_CONFIG;
    node.restart();

    assertThat(isVerified(node)).isFalse();
  }

  @Test
  void directoryWithoutAReadableIdentityIsReportedAsLost() throws IOException {
    TestNode node = startNode(5);
    node.disk.corruptByte(Path.of("/data/identity"), 10);
    node.disk.corruptByte(Path.of("/data/hard-state"), 10);

    node.restart();

    assertThat(node.recovered.hardState()).isEqualTo(HardState.LOST);
    assertThat(node.recovered.log().getLastPosition()).isEqualTo(LogPosition.ZERO);
  }

  @Test
  void emptyDiskIsReportedAsLost() throws IOException {
    TestNode node = startNode(5);
    node.disk.wipeFiles();

    node.restart();

    assertThat(node.recovered.hardState()).isEqualTo(HardState.LOST);
  }

  @Test
  void randomlyDamagedFileNeverYieldsWrongData() throws IOException {
    TestNode node = startNode(19);
    node.writeCheckpoint(true);
    node.commitThrough(38);
    SimulatedDisk.Image image = node.disk.copyImage();
    int verifiedCount = 0;
    for (int seed = 0; seed < 1000; seed++) {
      node.close();
      node.disk.restoreImage(image);
      damageRandomFile(node.disk, new SplittableRandom(seed));
      node.start();
      long lastIndex = node.recovered.log().getLastPosition().index();
      if (isVerified(node)) {
        verifiedCount++;
        assertThat(lastIndex).as("seed %d", seed).isEqualTo(38);
      }
      assertThat(node.computeDigest())
          .as("seed %d", seed)
          .isEqualTo(history.computeDigest(node.getRevision()));
      node.applyThrough(lastIndex);
      assertThat(node.scanHistory())
          .as("seed %d", seed)
          .isEqualTo(
              history.getBatches(node.storage.getFeed().getStoredRevision(), node.getRevision()));
    }
    assertThat(verifiedCount).isStrictlyBetween(0, 1000);
  }

  private static void damageRandomFile(SimulatedDisk disk, RandomGenerator random)
      throws IOException {
    List<Path> paths =
        disk.copyImage().files().entrySet().stream()
            .filter(file -> file.getValue().length > 0)
            .map(Map.Entry::getKey)
            .toList();
    Path path = paths.get(random.nextInt(paths.size()));
    try (DiskFile file = disk.openForWriting(path);
        DiskFile otherFile = disk.openForReading(paths.get(random.nextInt(paths.size())))) {
      int offset = random.nextInt((int) file.getSize());
      byte[] block = new byte[random.nextInt(1, 1024)];
      switch (random.nextInt(6)) {
        case 0 -> disk.corruptByte(path, offset);
        case 1 -> file.truncate(offset);
        case 2 -> disk.delete(path);
        case 3 -> file.write(offset, block);
        case 4 -> file.write(0, otherFile.read(0, (int) otherFile.getSize()));
        default -> {
          random.nextBytes(block);
          file.write(offset, block);
        }
      }
    }
  }

  private static boolean isVerified(TestNode node) {
    RecoveredState state = node.recovered;
    return state.marker() != null
        && state.marker().isReachedBy(state.hardState(), state.log().getLastPosition());
  }
}
