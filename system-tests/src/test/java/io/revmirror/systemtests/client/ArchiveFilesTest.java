package io.revmirror.systemtests.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.client.internal.history.ArchiveReader;
import io.revmirror.client.internal.history.ArchiveWriter;
import io.revmirror.client.internal.history.SnapshotEntry;
import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The files of a continuous backup on a simulated disk. Revision N sets one row to N at second N.
 */
class ArchiveFilesTest {
  private static final Path DIRECTORY = Path.of("/backup");
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final byte[] KEY = Keys.fromString("key");

  @Test
  void powerLossAtAnyOperationKeepsEverySavedRevision() throws IOException {
    boolean isInterrupted = true;
    for (int operationCount = 0; isInterrupted; operationCount++) {
      SimulatedDisk disk = new SimulatedDisk(operationCount);
      AtomicLong savedRevision = new AtomicLong();
      disk.failAfterOperations(operationCount);
      try {
        recordCommits(disk, savedRevision);
        isInterrupted = false;
      } catch (IOException | CompletionException e) {
        assertThat(disk.hasFailedOperation()).as("cause of %s", e).isTrue();
      }
      disk.losePower();
      try (ArchiveWriter writer = openWriter(disk)) {
        assertThat(writer.getRevision()).isGreaterThanOrEqualTo(savedRevision.get());
      }
      recordCommits(disk, savedRevision);
      assertThat(readValues(disk, ChangeSelection.ALL.withFirstRevision(1)))
          .isEqualTo(LongStream.rangeClosed(2, 13).boxed().toList());
      assertThat(loadValue(disk, 12)).isEqualTo(12);
    }
  }

  @Test
  void everyDamagedByteAndMissingFileIsReported() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    recordCommits(disk, new AtomicLong());
    SimulatedDisk.Image image = disk.copyImage();
    assertThat(image.files().values().stream().filter(bytes -> bytes.length > 0)).hasSize(5);
    for (Map.Entry<Path, byte[]> file : image.files().entrySet()) {
      int fileBytes = file.getValue().length;
      for (int position = 0; position < fileBytes; position++) {
        disk.corruptByte(file.getKey(), position);
        assertDamaged(disk, file.getKey(), image);
      }
      if (fileBytes > 0) {
        try (DiskFile handle = disk.openForWriting(file.getKey())) {
          handle.truncate(fileBytes - 1);
        }
        assertDamaged(disk, file.getKey(), image);
        disk.delete(file.getKey());
        assertDamaged(disk, file.getKey(), image);
      }
    }
  }

  @Test
  void retentionKeepsEveryStateFromItsLimitOn() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    recordCommits(disk, new AtomicLong());
    try (ArchiveWriter writer = openWriter(disk)) {
      writer.expireHistory(Duration.ofDays(365).toMillis()); // Only the local clock has jumped.
      writer.saveCatalog();
    }
    BackupSchedule schedule = new BackupSchedule(Duration.ofHours(1), Duration.ofSeconds(5));
    try (ArchiveWriter writer = ArchiveWriter.open(disk, DIRECTORY, CLUSTER_ID, schedule)) {
      writer.expireHistory(11_999);
      writer.saveCatalog();
      assertThat(loadValue(disk, 2)).isEqualTo(2);
      writer.expireHistory(12_000);
      writer.confirmRevision(13, 20_000);
      writer.confirmRevision(14, 30_000);
      writer.saveCatalog();
    }
    assertThat(disk.listNames(DIRECTORY))
        .filteredOn(name -> name.startsWith("0"))
        .containsExactly("0000000000000000007.segment", "0000000000000000007.snapshot");
    assertThat(loadValue(disk, 7)).isEqualTo(7);
    assertThatThrownBy(() -> loadValue(disk, 6)).hasMessageContaining("state at revision 7");
    ArchiveReader reader = ArchiveReader.open(disk, DIRECTORY);
    assertThat(reader.findRevisionAt(Instant.ofEpochMilli(8999))).isEqualTo(7);
    assertThat(reader.findRevisionAt(Instant.ofEpochMilli(9000))).isEqualTo(9);
    assertThat(reader.findRevisionAt(Instant.ofEpochMilli(20_000))).isEqualTo(13);
    assertThatThrownBy(() -> reader.findRevisionAt(Instant.ofEpochMilli(6999)))
        .hasMessageContaining("before the backup's start");
    assertThatThrownBy(() -> reader.findRevisionAt(Instant.ofEpochMilli(20_001)))
        .hasMessageContaining("complete only up to");
  }

  @Test
  void anotherHistoryOrASecondWriterIsRefused() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    recordCommits(disk, new AtomicLong());
    try (ArchiveWriter writer = openWriter(disk)) {
      assertThatThrownBy(() -> writer.appendBatch(createBatch(13, 42)))
          .hasMessageContaining("history differs");
      assertThatThrownBy(() -> openWriter(disk)).isInstanceOf(IOException.class);
    }
  }

  private static void assertDamaged(SimulatedDisk disk, Path file, SimulatedDisk.Image intact) {
    assertThatThrownBy(
            () -> {
              ArchiveReader reader = ArchiveReader.open(disk, DIRECTORY);
              reader.forEachBatch(1, 13, _ -> {});
              for (SnapshotEntry snapshot : reader.catalog().snapshots()) {
                reader.forEachRow(snapshot, _ -> {});
              }
            })
        .isInstanceOf(RevmirrorException.class)
        .hasMessageContaining(file.getFileName().toString());
    disk.restoreImage(intact);
  }

  /** Continues the backup up to revision 13, with snapshots at revisions 1 and 7. */
  private static void recordCommits(Disk disk, AtomicLong savedRevision) throws IOException {
    try (ArchiveWriter writer = openWriter(disk);
        Engine engine = Engine.createEmpty(1, 0)) {
      if (writer.getRevision() == 0) {
        addSnapshot(disk, writer, engine);
      }
      while (engine.getRevision() < 13) {
        ChangeBatch batch =
            createBatch(engine.getRevision(), engine.getWriterView().getHistoryHash());
        engine.apply(batch);
        engine.publish();
        if (batch.getRevision() > writer.getRevision()) {
          writer.appendBatch(batch);
          if (batch.getRevision() == 7) {
            addSnapshot(disk, writer, engine);
          }
          writer.saveCatalog();
          savedRevision.set(batch.getRevision());
        }
      }
    }
  }

  private static ChangeBatch createBatch(long baseRevision, long historyHash) {
    ChangeBatchBuilder builder = new ChangeBatchBuilder(baseRevision, historyHash);
    OriginSection origins = new OriginSection();
    for (long revision = baseRevision + 1; revision <= baseRevision + 2; revision++) {
      builder
          .beginCommit(TransactionId.NONE)
          .putRow(KEY, new byte[] {(byte) revision}, 2, revision - 1)
          .endCommit();
      origins.addCommit(CommitAuthor.ofIdentity("job"));
    }
    return builder.build(origins.finishSection(1000 * builder.getRevision()));
  }

  private static void addSnapshot(Disk disk, ArchiveWriter writer, Engine engine)
      throws IOException {
    try (EngineView view = engine.openView()) {
      SnapshotFileWriter.writeView(
              disk, writer.getDownloadPath(), view, CLUSTER_ID, Runnable::run, 1)
          .join();
    }
    try (SnapshotFile file = SnapshotFile.open(disk, writer.getDownloadPath())) {
      writer.addSnapshot(file.getManifest(), 1000 * engine.getRevision());
    }
  }

  private static ArchiveWriter openWriter(Disk disk) throws IOException {
    return ArchiveWriter.open(disk, DIRECTORY, CLUSTER_ID, BackupSchedule.DEFAULT);
  }

  private static List<Long> readValues(Disk disk, ChangeSelection selection) throws IOException {
    return ArchiveReader.open(disk, DIRECTORY)
        .<List<Long>>scanChanges(
            selection,
            ArrayList::new,
            (values, cursor) -> values.add((long) cursor.copyRow().value()[0]))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private static int loadValue(Disk disk, long revision) throws IOException {
    try (Engine engine = ArchiveReader.open(disk, DIRECTORY).loadEngine(revision)) {
      return requireNonNull(engine.getWriterView().getValue(KEY))[0];
    }
  }
}
