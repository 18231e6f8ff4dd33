package io.revmirror.systemtests.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.history.ArchivedState;
import io.revmirror.client.history.BackupArchive;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.client.history.model.HistoryGap;
import io.revmirror.client.history.model.KeyChange;
import io.revmirror.client.internal.history.ArchiveReader;
import io.revmirror.client.internal.history.ArchiveWriter;
import io.revmirror.client.internal.history.BackupClock;
import io.revmirror.client.internal.history.Catalog;
import io.revmirror.client.internal.history.SnapshotEntry;
import io.revmirror.client.internal.history.TimeBounds;
import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.protocol.cluster.RevokedIdentities;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The files of a continuous backup on a simulated disk. Revision N sets one row to N, in a batch at
 * the next odd second.
 */
class ArchiveFilesTest {
  private static final Path DIRECTORY = Path.of("/backup");
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final byte[] KEY = Keys.fromString("key");
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long TWO_DAYS_MILLIS = Duration.ofDays(2).toMillis();

  private long elapsedMillis;
  private long localSkewMillis;
  private LongUnaryOperator leaderSkewMillisByRevision = _ -> 0;
  private LongUnaryOperator localSkewMillisByRevision = _ -> 0;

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
    SimulatedDisk disk = createBackup();
    SimulatedDisk.Image image = disk.copyImage();
    assertThat(image.files().values().stream().filter(bytes -> bytes.length > 0)).hasSize(6);
    for (Map.Entry<Path, byte[]> file : image.files().entrySet()) {
      if (file.getKey().getFileName().toString().startsWith("catalog")) {
        continue;
      }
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
  void catalogIsReadFromItsIntactCopy() throws IOException {
    SimulatedDisk disk = createBackup();
    Path catalog = findFile(disk, "catalog");
    int fileBytes = requireNonNull(disk.copyImage().files().get(catalog)).length;
    SimulatedDisk.Image intact = disk.copyImage();
    for (int position = 0; position < fileBytes; position++) {
      disk.corruptByte(catalog, position);
      assertThat(loadValue(disk, 13)).isEqualTo(13);
      disk.corruptByte(findFile(disk, "catalog.copy"), position);
      assertDamaged(disk, catalog, intact);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "catalog, 0, -1",
    "0000000000000000001.snapshot, 1, 6",
    "0000000000000000001.segment, 2, 6",
    "0000000000000000007.snapshot, 0, -1",
    "0000000000000000007.segment, 8, 13"
  })
  void lostFileCostsOnlyTheStatesThatNeedIt(String name, long firstLost, long lastLost)
      throws IOException {
    SimulatedDisk disk = createBackup();
    Path path = findFile(disk, name);
    disk.delete(path);
    for (long revision = 1; revision <= 13; revision++) {
      long loadedRevision = revision;
      if (revision >= firstLost && revision <= lastLost) {
        assertThatThrownBy(() -> loadValue(disk, loadedRevision))
            .hasMessageContaining(path.toString());
      } else if (revision > 1) {
        assertThat(loadValue(disk, revision)).isEqualTo(revision);
      }
    }
    try (ArchiveWriter writer = openWriter(disk)) {
      assertThat(writer.getSavedCatalog().listGaps())
          .map(HistoryGap::firstRevision)
          .isEqualTo(firstLost == 0 ? List.of() : List.of(firstLost));
      assertThat(writer.isSnapshotDue()).isEqualTo(lastLost == 13);
    }
  }

  @Test
  void damageWithinAFileCostsOnlyTheStatesThatNeedIt() throws IOException {
    SimulatedDisk disk = createBackup();
    disk.corruptByte(findFile(disk, "0000000000000000007.snapshot"), 10);
    try (DiskFile file = disk.openForWriting(findFile(disk, "0000000000000000007.segment"))) {
      file.truncate(file.getSize() - 1);
    }
    assertThat(loadValue(disk, 11)).isEqualTo(11);
    assertThatThrownBy(() -> loadValue(disk, 12))
        .hasMessageContaining(findFile(disk, "0000000000000000007.segment").toString());
  }

  @ParameterizedTest
  @ValueSource(longs = {-2, 0, 2})
  void retentionIgnoresWallClocksAndWorksOnAFullDisk(long skewDays) throws IOException {
    localSkewMillisByRevision =
        revision -> revision == 7 ? Duration.ofDays(skewDays).toMillis() : 0;
    leaderSkewMillisByRevision = revision -> revision == 13 ? TWO_DAYS_MILLIS : 0;
    SimulatedDisk disk = createBackup();
    disk.setCapacityBytes(disk.getUsedBytes());
    localSkewMillis = TWO_DAYS_MILLIS;
    BackupSchedule schedule = new BackupSchedule(Duration.ofSeconds(7), Duration.ofSeconds(10));
    try (ArchiveWriter writer = openWriter(disk, schedule)) {
      assertThat(writer.isSnapshotDue()).isFalse();
      elapsedMillis = 16_999;
      assertThat(writer.isSnapshotDue()).isTrue();
      writer.expireHistory();
      assertThatThrownBy(writer::saveCatalog).isInstanceOf(IOException.class);
      assertThat(loadValue(disk, 2)).isEqualTo(2);
      elapsedMillis = 17_000;
      writer.expireHistory();
      writer.saveCatalog();
    }
    assertThat(disk.listNames(DIRECTORY))
        .filteredOn(name -> name.startsWith("0"))
        .map(ArchiveFilesTest::removeRunId)
        .containsExactly("0000000000000000007.segment", "0000000000000000007.snapshot");
    assertThat(loadValue(disk, 7)).isEqualTo(7);
    assertThatThrownBy(() -> loadValue(disk, 6)).hasMessageContaining("state at revision 7");
  }

  @Test
  void diskThatFillsWithinOneSnapshotIntervalIsFreedByALowerRetention() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    disk.setCapacityBytes(20_000);
    try (ArchiveWriter writer = openWriter(disk);
        Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      addSnapshot(disk, writer, engine);
      assertThatThrownBy(
              () -> {
                while (true) {
                  ChangeBatch batch = createBatch(writer.getRevision(), writer.getHistoryHash());
                  engine.apply(batch);
                  engine.publish();
                  writer.appendBatch(batch);
                  writer.saveCatalog();
                  if (writer.isSnapshotDue()) {
                    addSnapshot(disk, writer, engine);
                  }
                }
              })
          .isInstanceOfAny(IOException.class, CompletionException.class);
    }

    BackupSchedule schedule = new BackupSchedule(Duration.ofSeconds(1), Duration.ofSeconds(1));
    try (ArchiveWriter writer = openWriter(disk, schedule)) {
      elapsedMillis += 1000;
      writer.expireHistory();
      assertThat(disk.getUsableBytes(DIRECTORY)).isGreaterThan(10_000);
      appendBatch(writer);
      assertThat(writer.getSavedCatalog().getRestorableRevision()).isEqualTo(writer.getRevision());
    }
  }

  @Test
  void diskThatAnotherProgramFillsIsFreedByALowerRetention() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    disk.setCapacityBytes(1_000_000);
    BackupSchedule schedule = new BackupSchedule(Duration.ofSeconds(1), Duration.ofSeconds(1));
    try (ArchiveWriter writer = openWriter(disk, schedule);
        Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      addSnapshot(disk, writer, engine);
      for (int index = 0; index < 100; index++) {
        appendBatch(writer);
      }
      disk.setCapacityBytes(1_000_000 - disk.getUsableBytes(DIRECTORY));
      elapsedMillis += 10_000;
      writer.expireHistory();

      // A known issue: journal/bug-backup-fills-its-disk.md.
      ExpectedFailure.assertFails(
          "to be greater than", () -> assertThat(disk.getUsableBytes(DIRECTORY)).isPositive());
    }
  }

  @Test
  void expiryKeepsTheSnapshotThatSubstitutesForADamagedOne() throws IOException {
    SimulatedDisk disk = createBackup();
    BackupSchedule schedule = new BackupSchedule(Duration.ofSeconds(7), Duration.ofSeconds(10));
    try (ArchiveWriter writer = openWriter(disk, schedule)) {
      disk.corruptByte(findFile(disk, "0000000000000000007.snapshot"), 10);
      elapsedMillis = 17_000;
      writer.expireHistory();
      writer.saveCatalog();
      assertThat(loadValue(disk, 13)).isEqualTo(13);
      assertThat(writer.getSavedCatalog().lostFileNames())
          .map(ArchiveFilesTest::removeRunId)
          .containsExactly("0000000000000000007.snapshot");
    }
  }

  @Test
  void damagedSnapshotsAreFoundAtTheStartAndCountAgainOnceRepaired() throws IOException {
    SimulatedDisk disk = createBackup();
    SimulatedDisk.Image intact = disk.copyImage();
    Path newest = findFile(disk, "0000000000000000007.snapshot");
    disk.corruptByte(findFile(disk, "0000000000000000001.snapshot"), 10);
    disk.corruptByte(newest, 10);
    try (ArchiveWriter writer = openWriter(disk)) {
      assertThat(writer.getSavedCatalog().getRestorableRevision()).isZero();
      assertThat(writer.isSnapshotDue()).isTrue();
      elapsedMillis += 60_000;
      restoreFile(disk, writer, newest, intact);
      assertThat(writer.getSavedCatalog().getRestorableRevision()).isEqualTo(13);
    }
  }

  @Test
  void lastSegmentThatIsMissingAtTheStartCountsAgainOncePutBack() throws IOException {
    SimulatedDisk disk = createBackup();
    SimulatedDisk.Image intact = disk.copyImage();
    Path segment = findFile(disk, "0000000000000000007.segment");
    disk.delete(segment);
    try (ArchiveWriter writer = openWriter(disk)) {
      restoreFile(disk, writer, segment, intact);
      assertThat(writer.getSavedCatalog().listGaps()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 9, 10, 13})
  void snapshotOfAnotherHistoryIsRefused(long revision) throws IOException {
    SimulatedDisk disk = createBackup();
    try (ArchiveWriter writer = openWriter(disk);
        Engine engine = OffHeapEngine.createEmpty(revision, 42)) {
      assertThatThrownBy(() -> addSnapshot(disk, writer, engine))
          .hasMessageContaining("history differs");
    }
    assertThat(loadValue(disk, revision)).isEqualTo(revision);
  }

  @Test
  void timeSelectsTheLastEarlierCommitUpToTheLastConfirmation() throws IOException {
    SimulatedDisk disk = createBackup();
    try (ArchiveWriter writer = openWriter(disk)) {
      elapsedMillis = 20_000;
      localSkewMillis = TWO_DAYS_MILLIS;
      confirmRevision(writer);
      elapsedMillis = 30_000;
      writer.saveCatalog();
    }
    assertThat(findRevisionAt(disk, 1000)).isEqualTo(1);
    assertThat(findRevisionAt(disk, 8999)).isEqualTo(7);
    assertThat(findRevisionAt(disk, 9000)).isEqualTo(9);
    assertThat(findRevisionAt(disk, 20_000)).isEqualTo(13);
    assertThatThrownBy(() -> findRevisionAt(disk, 999))
        .hasMessageContaining("before the backup's start");
    assertThatThrownBy(() -> findRevisionAt(disk, 20_001))
        .hasMessageContaining("complete only up to");
  }

  /** With one wrong clock at one batch, only the times next to that batch may fail. */
  @ParameterizedTest
  @CsvSource({"2, 0", "-2, 0", "0, 2", "0, -2"})
  void wrongClockNeverSelectsAWrongRevision(long leaderSkewDays, long localSkewDays)
      throws IOException {
    for (long skewedRevision : List.of(3L, 5L, 7L, 9L, 11L, 13L)) {
      leaderSkewMillisByRevision =
          revision -> revision == skewedRevision ? Duration.ofDays(leaderSkewDays).toMillis() : 0;
      localSkewMillisByRevision =
          revision -> revision == skewedRevision ? Duration.ofDays(localSkewDays).toMillis() : 0;
      SimulatedDisk disk = createBackup();
      localSkewMillis = 0;
      try (ArchiveWriter writer = openWriter(disk)) {
        elapsedMillis = 14_000;
        confirmRevision(writer);
        writer.saveCatalog();
      }
      for (long second = 1; second <= 14; second++) {
        long expectedRevision = second % 2 == 1 ? second : second - 1;
        try {
          assertThat(findRevisionAt(disk, 1000 * second)).isEqualTo(expectedRevision);
        } catch (RevmirrorException e) {
          assertThat(e).hasMessageContaining("does not identify a revision");
          assertThat(expectedRevision).isBetween(skewedRevision - 2, skewedRevision);
        }
      }
    }
  }

  /** The commit at second 40 arrives at second 60, with a time that may be wrong by any amount. */
  @ParameterizedTest
  @CsvSource({"-20000, 0", "-20000, -20000", "0, 0", "20000, 0"})
  void commitThatArrivedLateIdentifiesNoRevision(long skewMillis, long previousSkewMillis)
      throws IOException {
    SimulatedDisk disk = catchUpAfterOutage(skewMillis, previousSkewMillis);
    for (long millis : List.of(30_000L, 40_000L, 50_000L)) {
      assertThatThrownBy(() -> findRevisionAt(disk, millis))
          .hasMessageContaining("does not identify a revision");
    }
  }

  @Test
  void fastClockOfAnIdleBackupConfirmsNoLaterTime() throws IOException {
    SimulatedDisk disk = createBackup();
    localSkewMillis = TWO_DAYS_MILLIS;
    try (ArchiveWriter writer = openWriter(disk)) {
      confirmRevision(writer);
      writer.saveCatalog();
    }
    assertThatThrownBy(() -> findRevisionAt(disk, 20_000))
        .hasMessageContaining("complete only up to");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowClockGivesNoSnapshotAnEarlierTime(boolean isCorrectedFirst) throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    localSkewMillis = -TWO_DAYS_MILLIS;
    try (ArchiveWriter writer = openWriter(disk);
        Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      localSkewMillis = isCorrectedFirst ? 0 : localSkewMillis;
      addSnapshot(disk, writer, engine);
      localSkewMillis = 0;
      elapsedMillis = 3000;
      confirmRevision(writer);
      writer.appendBatch(createBatch(1, 0));
      confirmRevision(writer);
      writer.saveCatalog();
    }
    assertThatThrownBy(() -> findRevisionAt(disk, -10_000))
        .hasMessageContaining(isCorrectedFirst ? "before the backup's start" : "no leader's clock");
    assertThat(findRevisionAt(disk, 3000)).isEqualTo(3);
  }

  @Test
  void liveCommitsBeforeAndAfterAnOutageOfTheBackupIdentifyRevisions() throws IOException {
    SimulatedDisk disk = catchUpAfterOutage(0, 0);
    leaderSkewMillisByRevision = _ -> 44_000;
    try (ArchiveWriter writer = openWriter(disk)) {
      confirmRevision(writer);
      elapsedMillis = 61_000;
      writer.appendBatch(createBatch(15, writer.getHistoryHash()));
      confirmRevision(writer);
      writer.saveCatalog();
    }
    assertThat(findRevisionAt(disk, 12_000)).isEqualTo(11);
    assertThat(findRevisionAt(disk, 61_000)).isEqualTo(17);
  }

  @Test
  void clocksThatAreWrongAlikeSelectNoOtherRevision() throws IOException {
    leaderSkewMillisByRevision = _ -> 4000;
    localSkewMillisByRevision = _ -> 4000;
    long revision = findRevisionAt(createBackup(), 9000);
    ExpectedFailure.assertFails("5", () -> assertThat(revision).isEqualTo(9));
  }

  @ParameterizedTest
  @ValueSource(longs = {-2, 2})
  void timeRangeSelectsExactlyTheCommitsWithSuchTimes(long leaderSkewDays) throws IOException {
    long skewMillis = Duration.ofDays(leaderSkewDays).toMillis();
    leaderSkewMillisByRevision = revision -> revision == 3 || revision == 9 ? skewMillis : 0;
    SimulatedDisk disk = createBackup();
    assertThat(readValuesInTimeRange(disk, 5000, 11_000)).containsExactly(4L, 5L, 6L, 7L, 10L, 11L);
    assertThat(readValuesInTimeRange(disk, skewMillis + 3000, skewMillis + 9000))
        .containsExactly(2L, 3L, 8L, 9L);
  }

  @Test
  void timeBetweenCommitsThatAreOutOfOrderIsRefused() throws IOException {
    leaderSkewMillisByRevision = revision -> revision == 7 ? 1500 : revision == 9 ? -1500 : 0;
    SimulatedDisk disk = createBackup();
    assertThatThrownBy(() -> findRevisionAt(disk, 8000))
        .hasMessageContaining("revision 9 an earlier one");
    assertThat(findRevisionAt(disk, 8500)).isEqualTo(9);
  }

  /** Revision 2 puts the only row, and revision 3 deletes it. */
  @Test
  void readsAndContinuesADirectoryOfVersion030(@TempDir Path directory) throws IOException {
    Disk disk = new LocalDisk();
    writeFiles(directory, readFixture("0.3.0"));
    BackupArchive original = BackupArchive.open(directory);
    BackupSchedule schedule = new BackupSchedule(Duration.ofSeconds(2), Duration.ofSeconds(2));
    Instant time = Instant.parse("2027-01-08T17:49:25Z");
    assertThat(original.findRevisionAt(time)).isEqualTo(2);
    try (ArchiveWriter writer =
        ArchiveWriter.open(
            disk,
            directory,
            original.getClusterId(),
            _ -> schedule,
            new BackupClock(() -> 0, () -> 0, () -> true))) {
      writer.expireHistory();
      writer.saveCatalog();
    }
    BackupArchive converted = BackupArchive.open(directory);
    assertThat(converted.getFirstRevision()).isEqualTo(2);
    assertThat(converted.listGaps()).isEmpty();
    try (ArchivedState state = converted.loadState(converted.findRevisionAt(time))) {
      assertThat(state.countRows(new byte[0])).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupThatReplacesTheDirectoryIsNotChanged(boolean startsInEarlierCopy, @TempDir Path parent)
      throws IOException {
    SimulatedDisk source = createBackup();
    Path directory = parent.resolve("backup");
    if (startsInEarlierCopy) {
      writeFiles(directory, source.copyImage());
    }
    try (ArchiveWriter writer = openWriter(source)) {
      writer.appendBatch(createBatch(13, writer.getHistoryHash()));
      writer.saveCatalog();
    }
    writeFiles(parent.resolve("volume"), source.copyImage());
    Disk disk = new LocalDisk();
    try (ArchiveWriter writer = openWriter(disk, directory, BackupSchedule.DEFAULT);
        Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      Files.move(directory, parent.resolve("mount-point"));
      Files.move(parent.resolve("volume"), directory);

      assertThatThrownBy(writer::saveCatalog).hasMessageContaining("another backup");
      assertThatThrownBy(() -> addSnapshot(disk, writer, engine))
          .hasMessageContaining("another backup");
    }
    source
        .copyImage()
        .files()
        .forEach(
            (path, bytes) ->
                assertThat(directory.resolve(path.getFileName())).hasBinaryContent(bytes));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterCopyOfTheSameBackupStopsTheRunAndLosesNoFile(boolean hasGap) throws IOException {
    SimulatedDisk disk = createBackup();
    SimulatedDisk later = new SimulatedDisk(1);
    later.restoreImage(disk.copyImage());
    appendBatchInNewRun(later);
    try (ArchiveWriter writer = openWriter(disk)) {
      if (hasGap) {
        try (Engine engine = OffHeapEngine.createEmpty(100, 0)) {
          addSnapshot(disk, writer, engine);
        }
      }
      writer.saveCatalog();
      replaceFiles(disk, later.copyImage());
      assertThatThrownBy(writer::saveCatalog).hasMessageContaining("another backup");
    }
    assertThat(disk.copyImage().files()).containsAllEntriesOf(later.copyImage().files());
    if (hasGap) {
      assertThatThrownBy(() -> loadValue(disk, 15)).hasMessageContaining("two backups");
    } else {
      assertThat(loadValue(disk, 15)).isEqualTo(15);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierCopyThatIsMovedInCostsNoRevision(boolean isOfSameRun) throws IOException {
    SimulatedDisk disk = createBackup();
    SimulatedDisk.Image earlier = disk.copyImage();
    try (ArchiveWriter writer = openWriter(disk)) {
      appendBatch(writer);
      earlier = isOfSameRun ? disk.copyImage() : earlier;
      appendBatch(writer);
      replaceFiles(disk, earlier);
      writer.checkFiles();
      writer.saveCatalog();
      assertThat(writer.getSavedCatalog().listGaps()).isEmpty();
      assertThat(loadValue(disk, 17)).isEqualTo(17);
      appendBatch(writer);
    }
    assertThat(readValues(disk, ChangeSelection.ALL))
        .isEqualTo(LongStream.rangeClosed(2, 19).boxed().toList());
  }

  @Test
  void earlierCatalogHidesNoLaterRevocationOrExpiry() throws IOException {
    SimulatedDisk disk = createBackup();
    SimulatedDisk.Image earlier = disk.copyImage();
    RevokedIdentities revocations = new RevokedIdentities(List.of("job"));
    BackupSchedule schedule = new BackupSchedule(Duration.ofSeconds(1), Duration.ofSeconds(1));
    try (ArchiveWriter writer = openWriter(disk, schedule)) {
      elapsedMillis += 2000;
      appendBatch(writer);
      writer.recordRevocations(revocations);
      writer.expireHistory();
      writer.saveCatalog();
    }
    replaceFiles(disk, earlier);

    Catalog catalog = ArchiveReader.open(disk, DIRECTORY).catalog();
    assertThat(catalog.revocations()).isEqualTo(revocations);
    assertThat(catalog.getFirstRevision()).isEqualTo(7);
    assertThat(catalog.getLastRevision()).isEqualTo(15);
  }

  @Test
  void unreadableCatalogOfExpiredFilesCostsNoSavedRevision() throws IOException {
    SimulatedDisk disk = createBackup();
    List<Path> earlierCatalogs = listCatalogs(disk);
    try (ArchiveWriter writer = openWriter(disk);
        Engine engine = OffHeapEngine.createEmpty(100, 0)) {
      addSnapshot(disk, writer, engine);
      writer.saveCatalog();
      elapsedMillis += BackupSchedule.DEFAULT.retention().toMillis();
      writer.expireHistory();
      appendBatch(writer);
    }
    Disk restrictedDisk = denyReads(disk, earlierCatalogs);

    assertThat(loadValue(restrictedDisk, 102)).isEqualTo(102);
    appendBatchInNewRun(restrictedDisk);
    assertThat(loadValue(disk, 104)).isEqualTo(104);
  }

  /** The backup of 0.3.0 has a single catalog. */
  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.5.0", "current"})
  void backupThatIsMovedInAtAnyOperationIsKeptLikeTheRunningOne(String version) throws IOException {
    SimulatedDisk.Image other =
        version.equals("current") ? createBackup().copyImage() : readFixture(version);
    for (long operationCount = 0; ; operationCount++) {
      SimulatedDisk disk = createBackupAtRevision100();
      AtomicLong remainingCount = new AtomicLong(-1);
      Disk interceptedDisk =
          interceptOperations(
              disk,
              _ -> {
                if (remainingCount.getAndDecrement() == 0) {
                  replaceFiles(disk, other);
                }
              });
      try (ArchiveWriter writer = openWriter(interceptedDisk)) {
        appendBatch(writer);
        remainingCount.set(operationCount);
        var _ = catchThrowable(() -> appendBatch(writer));
        if (remainingCount.get() >= 0) {
          assertThat(operationCount).isGreaterThan(5);
          return;
        }
        assertThatThrownBy(writer::saveCatalog).hasMessageContaining("another backup");
      }
      assertThatThrownBy(() -> openWriter(disk)).hasMessageContaining("two backups");
      assertThatThrownBy(() -> loadValue(disk, 102)).hasMessageContaining("two backups");
      assertThat(disk.copyImage().files()).containsAllEntriesOf(other.files());
      for (Path path : other.files().keySet()) {
        disk.delete(path);
      }
      assertThat(loadValue(disk, 102)).isEqualTo(102);
    }
  }

  /** The catalog ends at revision 4, and {@code earlier-catalog} at revision 2. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesADirectoryOfVersion050WithoutChangingItsFiles(
      boolean isDisplaced, @TempDir Path directory) throws IOException {
    writeFiles(directory, readFixture("0.5.0"));
    if (isDisplaced) {
      Path subdirectory = Files.createDirectory(directory.resolve("displaced-1"));
      Files.move(directory.resolve("catalog"), subdirectory.resolve("catalog"));
      Files.move(directory.resolve("earlier-catalog"), directory.resolve("catalog"));
    }
    byte[] catalogBytes = Files.readAllBytes(directory.resolve("catalog"));
    Disk disk = new LocalDisk();
    UUID clusterId = BackupArchive.open(directory).getClusterId();
    for (int runIndex = 0; runIndex < 3; runIndex++) {
      try (ArchiveWriter writer =
          ArchiveWriter.open(disk, directory, clusterId, schedule -> schedule, createClock())) {
        appendBatch(writer);
      }
    }

    assertThat(BackupArchive.open(directory).findHistory(KEY, ChangeSelection.ALL))
        .map(KeyChange::revision)
        .isEqualTo(LongStream.rangeClosed(2, 10).boxed().toList());
    assertThat(directory.resolve("catalog")).hasBinaryContent(catalogBytes);
    assertThat(directory.resolve("0000000000000000001.segment"))
        .hasSameBinaryContentAs(
            Path.of("src/test/resources/continuous-backup-0.5.0/0000000000000000001.segment"));
  }

  @Test
  void keepsTheCatalogsOfTwoRuns() throws IOException {
    SimulatedDisk disk = createBackup();
    for (int runIndex = 0; runIndex < 5; runIndex++) {
      appendBatchInNewRun(disk);
    }
    assertThat(listCatalogs(disk)).hasSize(4);
    assertThat(loadValue(disk, 23)).isEqualTo(23);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierCatalogDoesNotSubstituteForALostOne(boolean isDeleted) throws IOException {
    SimulatedDisk disk = createBackup();
    appendBatchInNewRun(disk);
    for (Path path : listCatalogs(disk).subList(2, 4)) {
      if (isDeleted) {
        disk.delete(path);
      } else {
        disk.corruptByte(path, 20);
      }
    }
    assertThatThrownBy(() -> ArchiveReader.open(disk, DIRECTORY))
        .hasMessageContainingAll("is damaged", "catalog.");
  }

  @Test
  void unreadableEarlierCatalogCostsNoSavedRevision() throws IOException {
    SimulatedDisk disk = createBackup();
    List<Path> earlierCatalogs = listCatalogs(disk);
    List<Path> deniedPaths = new ArrayList<>();
    Disk restrictedDisk = denyReads(disk, deniedPaths);
    try (ArchiveWriter writer = openWriter(restrictedDisk)) {
      deniedPaths.addAll(earlierCatalogs);
      appendBatch(writer);
    }
    assertThat(loadValue(restrictedDisk, 15)).isEqualTo(15);
    appendBatchInNewRun(restrictedDisk);
    assertThat(loadValue(disk, 17)).isEqualTo(17);
  }

  @Test
  void backupOfAnotherUserIsNotReplaced() throws IOException {
    SimulatedDisk disk = createBackupAtRevision100();
    List<Path> deniedPaths = new ArrayList<>();
    SimulatedDisk.Image other = createBackup().copyImage();
    try (ArchiveWriter writer = openWriter(denyReads(disk, deniedPaths))) {
      replaceFiles(disk, other);
      deniedPaths.addAll(other.files().keySet());
      assertThatThrownBy(writer::saveCatalog).hasMessageContaining("another backup");
      List<Path> files = disk.listFiles();
      assertThatThrownBy(writer::saveCatalog).hasMessageContaining("another backup");
      assertThat(disk.listFiles()).isEqualTo(files);
    }
    assertThat(disk.copyImage().files()).containsAllEntriesOf(other.files());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "catalog",
        "catalog.copy",
        "0000000000000000002.0123456789abcdef-1-01234567.snapshot",
        "0000000000000000002.snapshot",
        "0000000000000000100.snapshot",
        "0000000000000000100.segment"
      })
  void unknownFileSurvivesAStartWritesAndExpiry(String name) throws IOException {
    SimulatedDisk disk = createBackup();
    byte[] content = Keys.fromString("a part of another backup");
    appendBatchInNewRun(disk);
    replaceFile(disk, DIRECTORY.resolve(name), content);
    try (ArchiveWriter writer = openWriter(disk);
        Engine engine = OffHeapEngine.createEmpty(100, 0)) {
      addSnapshot(disk, writer, engine);
      writer.appendBatch(createBatch(100, 0));
      writer.saveCatalog();
      elapsedMillis += BackupSchedule.DEFAULT.retention().toMillis();
      writer.expireHistory();
    }
    assertThat(loadValue(disk, 102)).isEqualTo(102);
    assertThat(disk.copyImage().files().values()).contains(content);
  }

  /** Both an interrupted run and a copy of a running backup have more than the catalog lists. */
  @Test
  void runThatStartsFromAnEarlierCatalogKeepsTheLaterFiles() throws IOException {
    SimulatedDisk disk = createBackup();
    Path catalog;
    byte[] earlierCatalog;
    try (ArchiveWriter writer = openWriter(disk)) {
      writer.saveCatalog();
      catalog = listCatalogs(disk).get(2);
      earlierCatalog = requireNonNull(disk.copyImage().files().get(catalog));
      appendBatch(writer);
      appendBatch(writer);
    }
    SimulatedDisk.Image later = disk.copyImage();
    replaceFile(disk, catalog, earlierCatalog);
    try (ArchiveWriter writer = openWriter(disk)) {
      writer.appendBatch(createBatch(13, writer.getHistoryHash()));
      writer.saveCatalog();
    }
    assertThat(loadValue(disk, 15)).isEqualTo(15);
    assertThat(disk.copyImage().files())
        .containsAllEntriesOf(later.files().headMap(DIRECTORY.resolve("catalog")));
  }

  @Test
  void snapshotOfAKilledRunExpires() throws IOException {
    SimulatedDisk disk = createBackup();
    try (ArchiveWriter writer = openWriter(disk);
        Engine engine = OffHeapEngine.createEmpty(100, 0)) {
      addSnapshot(disk, writer, engine);
    }
    try (ArchiveWriter writer = openWriter(disk);
        Engine engine = OffHeapEngine.createEmpty(200, 0)) {
      addSnapshot(disk, writer, engine);
      writer.saveCatalog();
      elapsedMillis += BackupSchedule.DEFAULT.retention().toMillis();
      writer.expireHistory();
    }
    assertThat(disk.listNames(DIRECTORY))
        .filteredOn(name -> name.startsWith("0"))
        .map(ArchiveFilesTest::removeRunId)
        .containsExactly("0000000000000000200.snapshot");
  }

  @Test
  void anotherHistoryOrASecondWriterIsRefused() throws IOException {
    SimulatedDisk disk = createBackup();
    try (ArchiveWriter writer = openWriter(disk)) {
      assertThatThrownBy(() -> writer.appendBatch(createBatch(13, 42)))
          .hasMessageContaining("history differs");
      assertThatThrownBy(() -> openWriter(disk)).isInstanceOf(IOException.class);
    }
  }

  private void appendBatch(ArchiveWriter writer) throws IOException {
    writer.appendBatch(createBatch(writer.getRevision(), writer.getHistoryHash()));
    writer.saveCatalog();
  }

  private void appendBatchInNewRun(Disk disk) throws IOException {
    try (ArchiveWriter writer = openWriter(disk)) {
      appendBatch(writer);
    }
  }

  private static String removeRunId(String fileName) {
    return fileName.replaceFirst("[.][0-9a-f]+-[0-9]+-[0-9a-f]+", "");
  }

  private static Path findFile(Disk disk, String nameWithoutRunId) throws IOException {
    List<String> names =
        disk.listNames(DIRECTORY).stream()
            .filter(name -> removeRunId(name).equals(nameWithoutRunId))
            .toList();
    assertThat(names).hasSize(1);
    return DIRECTORY.resolve(names.getFirst());
  }

  /** Returns both copies of each catalog, in the order of the runs. */
  private static List<Path> listCatalogs(Disk disk) throws IOException {
    return disk.listNames(DIRECTORY).stream()
        .filter(name -> name.startsWith("catalog"))
        .map(DIRECTORY::resolve)
        .toList();
  }

  private static SimulatedDisk.Image readFixture(String version) throws IOException {
    Path fixture = Path.of("src/test/resources/continuous-backup-" + version);
    SimulatedDisk disk = new SimulatedDisk(1);
    disk.createDirectories(DIRECTORY);
    for (String name : new LocalDisk().listNames(fixture)) {
      replaceFile(disk, DIRECTORY.resolve(name), Files.readAllBytes(fixture.resolve(name)));
    }
    return disk.copyImage();
  }

  private static Disk denyReads(Disk disk, List<Path> deniedPaths) {
    return interceptOperations(
        disk,
        call -> {
          if (deniedPaths.stream().anyMatch(path -> call.equals("openForReading[" + path + "]"))) {
            throw new AccessDeniedException(call);
          }
        });
  }

  private SimulatedDisk createBackupAtRevision100() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    try (ArchiveWriter writer = openWriter(disk);
        Engine engine = OffHeapEngine.createEmpty(100, 0)) {
      addSnapshot(disk, writer, engine);
      writer.saveCatalog();
    }
    return disk;
  }

  /** Passes {@code method[arguments]} to {@code interceptor} before each call of {@code disk}. */
  private static Disk interceptOperations(Disk disk, ThrowingConsumer<String> interceptor) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              interceptor.accept(method.getName() + Arrays.toString(arguments));
              try {
                return method.invoke(disk, arguments);
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            });
  }

  private static void replaceFiles(Disk disk, SimulatedDisk.Image image) throws IOException {
    for (var entry : image.files().entrySet()) {
      replaceFile(disk, entry.getKey(), entry.getValue());
    }
  }

  private static void replaceFile(Disk disk, Path path, byte[] content) throws IOException {
    disk.delete(path);
    try (DiskFile file = disk.openForWriting(path)) {
      file.write(0, content);
    }
  }

  private SimulatedDisk catchUpAfterOutage(long skewMillis, long previousSkewMillis)
      throws IOException {
    leaderSkewMillisByRevision =
        revision -> revision == 15 ? 25_000 + skewMillis : revision == 13 ? previousSkewMillis : 0;
    SimulatedDisk disk = createBackup();
    elapsedMillis = 60_000;
    try (ArchiveWriter writer = openWriter(disk)) {
      writer.appendBatch(createBatch(13, writer.getHistoryHash()));
      confirmRevision(writer);
      writer.saveCatalog();
    }
    return disk;
  }

  private static void restoreFile(
      Disk disk, ArchiveWriter writer, Path path, SimulatedDisk.Image intact) throws IOException {
    try (DiskFile file = disk.openForWriting(path)) {
      file.write(0, requireNonNull(intact.files().get(path)));
    }
    writer.checkFiles();
    writer.saveCatalog();
  }

  private static void writeFiles(Path directory, SimulatedDisk.Image image) throws IOException {
    Files.createDirectories(directory);
    for (var entry : image.files().entrySet()) {
      Files.write(directory.resolve(entry.getKey().getFileName()), entry.getValue());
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
  private void recordCommits(Disk disk, AtomicLong savedRevision) throws IOException {
    elapsedMillis = 1000;
    localSkewMillis = 0;
    try (ArchiveWriter writer = openWriter(disk);
        Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      if (writer.getRevision() == 0) {
        addSnapshot(disk, writer, engine);
      }
      while (engine.getRevision() < 13) {
        ChangeBatch batch =
            createBatch(engine.getRevision(), engine.getWriterView().getHistoryHash());
        engine.apply(batch);
        engine.publish();
        if (batch.getRevision() > writer.getRevision()) {
          elapsedMillis = 1000 * batch.getRevision();
          localSkewMillis = localSkewMillisByRevision.applyAsLong(batch.getRevision());
          writer.appendBatch(batch);
          confirmRevision(writer);
          if (batch.getRevision() == 7) {
            addSnapshot(disk, writer, engine);
          }
          writer.saveCatalog();
          savedRevision.set(batch.getRevision());
        }
      }
    }
  }

  private ChangeBatch createBatch(long baseRevision, long historyHash) {
    ChangeBatchBuilder builder = new ChangeBatchBuilder(baseRevision, historyHash);
    OriginSection origins = new OriginSection();
    for (long revision = baseRevision + 1; revision <= baseRevision + 2; revision++) {
      builder
          .beginCommit(TransactionId.NONE)
          .putRow(KEY, new byte[] {(byte) revision}, 2, revision - 1)
          .endCommit();
      origins.addCommit(CommitAuthor.ofIdentity("job"));
    }
    return builder.build(
        origins.finishSection(
            START_MILLIS
                + 1000 * builder.getRevision()
                + leaderSkewMillisByRevision.applyAsLong(builder.getRevision())));
  }

  private static void addSnapshot(Disk disk, ArchiveWriter writer, Engine engine)
      throws IOException {
    Path downloadPath = writer.beginDownload();
    try (EngineView view = engine.openView()) {
      SnapshotFileWriter.writeView(disk, downloadPath, view, CLUSTER_ID, Runnable::run, 1).join();
    }
    try (SnapshotFile file = SnapshotFile.open(disk, downloadPath)) {
      writer.addSnapshot(file.getManifest());
    }
  }

  private SimulatedDisk createBackup() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    recordCommits(disk, new AtomicLong());
    return disk;
  }

  private ArchiveWriter openWriter(Disk disk) throws IOException {
    return openWriter(disk, BackupSchedule.DEFAULT);
  }

  private ArchiveWriter openWriter(Disk disk, BackupSchedule schedule) throws IOException {
    return openWriter(disk, DIRECTORY, schedule);
  }

  private ArchiveWriter openWriter(Disk disk, Path directory, BackupSchedule schedule)
      throws IOException {
    return ArchiveWriter.open(disk, directory, CLUSTER_ID, _ -> schedule, createClock());
  }

  private BackupClock createClock() {
    return new BackupClock(
        () -> START_MILLIS + elapsedMillis + localSkewMillis,
        () -> 1_000_000 * elapsedMillis,
        () -> localSkewMillis == 0);
  }

  private void confirmRevision(ArchiveWriter writer) {
    writer.recordConfirmation(1_000_000 * elapsedMillis);
  }

  private static long findRevisionAt(Disk disk, long elapsedMillis) throws IOException {
    return ArchiveReader.open(disk, DIRECTORY)
        .findRevisionAt(Instant.ofEpochMilli(START_MILLIS + elapsedMillis));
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

  private static List<Long> readValuesInTimeRange(
      Disk disk, long minElapsedMillis, long maxElapsedMillis) throws IOException {
    ChangeSelection selection =
        ChangeSelection.ALL.withTimeRange(
            Instant.ofEpochMilli(START_MILLIS + minElapsedMillis),
            Instant.ofEpochMilli(START_MILLIS + maxElapsedMillis));
    return readValues(
        disk, TimeBounds.addRevisions(ArchiveReader.open(disk, DIRECTORY), selection));
  }

  private static int loadValue(Disk disk, long revision) throws IOException {
    try (Engine engine = ArchiveReader.open(disk, DIRECTORY).loadState(revision).engine()) {
      return requireNonNull(engine.getWriterView().getValue(KEY))[0];
    }
  }
}
