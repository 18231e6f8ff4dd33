package io.revmirror.cli.history;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.history.BackupArchive;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.internal.history.ArchiveReader;
import io.revmirror.client.internal.history.Catalog;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.Sha256;
import io.revmirror.engine.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A directory that 0.4.0 or 0.5.0 wrote last, so that only a hash identifies its history. */
class BackupWithoutEpochsTest extends BackupFixture {
  private static final String REVERT = "revert --with-reason=job --from-revision=3 --to-revision=3";

  /** It follows the run id. The run's number and the revision are varints of one byte here. */
  private static final int LEGACY_REVISION_OFFSET = Long.BYTES + 1 + Integer.BYTES;

  private Path diskBeforeJob;

  @BeforeEach
  void saveJob() throws IOException {
    commitWrites("", "grant=door");
    diskBeforeJob = copyDisk(directory.resolve("cluster"));
    commitWrites("job", "revoked=yes");
    assertThat(waitUntilSaved()).isEqualTo(3);
    backup.close();
  }

  @Test
  void revertAcrossACompactionIsRefused() throws IOException {
    removeEpochs();
    reuseJobRevision();
    commitAndCompact();

    assertRevertIsRefused();
  }

  @Test
  void backupAcrossACompactionStopsAndKeepsItsRevisions() throws IOException {
    removeEpochs();
    reuseJobRevision();
    commitAndCompact();

    assertBackupStops();
    assertThat(BackupArchive.open(backupDirectory).getLastRevision()).isEqualTo(3);
    assertRevertIsRefused();
  }

  @Test
  void backupOfAnotherHistoryDoesNotAdoptItsEpochs() throws IOException {
    removeEpochs();
    reuseJobRevision();
    commitWrites("", "other=0");

    assertBackupStops();
    commitAndCompact();
    assertRevertIsRefused();
  }

  @Test
  void revertAcrossAGapFromBeforeTheUpgradeIsRefused() throws IOException {
    commitAndCompact();
    continueBackup();
    removeEpochs();
    commitWrites("", "other=2");
    continueBackup();

    assertRevertIsRefused();
  }

  @Test
  void revertWithoutACompactionSucceeds() throws IOException {
    removeEpochs();
    commitWrites("", "other=1");

    applyWholePlan(REVERT).waitForJson(0);
    assertThat(readRows()).containsOnlyKeys("grant", "other");
  }

  @Test
  void compactionAtTheLastSavedRevisionDoesNotStopTheBackup() throws IOException {
    removeEpochs();
    runCommand("compact").waitForJson(0);
    commitWrites("", "other=1");

    continueBackup();
    assertThat(backup.listGaps()).isEmpty();
  }

  @Test
  void continuedBackupAndRevertSpanALaterCompaction() throws IOException {
    removeEpochs();
    commitWrites("", "other=0");
    continueBackup();
    commitAndCompact();
    continueBackup();

    assertThat(backup.listGaps()).hasSize(1);
    applyWholePlan(REVERT).waitForJson(0);
    assertThat(readRows()).containsOnlyKeys("grant", "other");
  }

  private void assertRevertIsRefused() {
    assertThat(getErrorCode(applyWholePlan(REVERT))).isEqualTo("HISTORY_MISMATCH");
    assertThat(readRows()).containsKey("revoked");
  }

  private void continueBackup() throws IOException {
    startBackup(BackupSchedule.DEFAULT);
    waitUntilSaved();
    backup.close();
  }

  private void reuseJobRevision() throws IOException {
    restoreDisk(diskBeforeJob, directory.resolve("cluster"));
    reconnectClient();
    assertThat(commitWrites("revocation", "revoked=yes")).isEqualTo(3);
  }

  private void commitAndCompact() {
    commitWrites("", "other=1");
    runCommand("compact").waitForJson(0);
  }

  /** Gives the catalogs the fields of an upgraded one: a {@code legacyRevision} and no history. */
  private void removeEpochs() throws IOException {
    Catalog catalog = ArchiveReader.open(new LocalDisk(), backupDirectory).catalog();
    ByteWriter history = new ByteWriter();
    requireNonNull(catalog.history()).writeTo(history);
    String glob = "catalog.*-" + catalog.runId().number() + "-*";
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(backupDirectory, glob)) {
      for (Path path : paths) {
        ByteReader reader = new ByteReader(Files.readAllBytes(path));
        ByteWriter writer = new ByteWriter().writeInt(reader.readInt()).writeInt(reader.readInt());
        byte[] storedBody = reader.readBytes();
        byte[] body = Arrays.copyOf(storedBody, storedBody.length - history.getSize());
        body[LEGACY_REVISION_OFFSET] = (byte) catalog.getLastRevision();
        body[body.length - 1] = 0; // hasHistory
        Files.write(
            path, writer.writeBytes(body).writeBytes(Sha256.computeHash(body)).toByteArray());
      }
    }
  }
}
