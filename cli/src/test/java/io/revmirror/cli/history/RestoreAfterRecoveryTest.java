package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Row;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.View;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.snapshot.BackupAttachment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A revision of the tail of a recovered log stays ambiguous in a restored cluster. */
class RestoreAfterRecoveryTest extends BackupFixture {
  private static final long TAIL_REVISION = 2;

  @BeforeEach
  void recoverWithTail() throws IOException {
    assertThat(commitWrites("", "a=tail")).isEqualTo(TAIL_REVISION);
    waitUntilSaved();
    recoverAndCommit(copyDisk(cluster.getDataDirectory(1)));
    waitUntilSaved();
    backup.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void backupFileKeepsTheAmbiguity(int restoreCount) throws IOException {
    for (int index = 0; index < restoreCount; index++) {
      Path backupFile = directory.resolve("file-" + index);
      runCommand("backup", backupFile).waitForJson(0);
      restoreCluster(backupFile.toString());
    }

    assertTailRevisionIsAmbiguous();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --revision=" + TAIL_REVISION})
  void continuousBackupAcrossTheRecoveryKeepsTheAmbiguity(String options) throws IOException {
    restoreCluster(backupDirectory + options);

    assertTailRevisionIsAmbiguous();
  }

  @Test
  void continuousBackupAfterTheRecoveryKeepsTheAmbiguity() throws IOException {
    backupDirectory = directory.resolve("later-backup");
    startBackup(BackupSchedule.DEFAULT);
    waitUntilSaved();
    backup.close();
    restoreCluster(backupDirectory.toString());

    assertTailRevisionIsAmbiguous();
  }

  @Test
  void stateBeforeTheTailHasNoAmbiguousRevision() throws IOException {
    restoreCluster(backupDirectory + " --revision=1");

    assertThat(client.readAtLeast(1, view -> view.find(ROWS.selectAll())).value()).isEmpty();
    assertRevisionIsOmitted(TAIL_REVISION);
  }

  @Test
  void barrierRefusesARevisionThatTheRestoreOmitted() throws IOException {
    assertRevisionIsOmitted(omitCommitByRestore("file"));
  }

  @Test
  void backupOfARestoredClusterKeepsTheOmittedRevisions() throws IOException {
    long firstOmittedRevision = omitCommitByRestore("first");
    long firstRevision = client.readFresh(View::getRevision).value();
    long keptRevision = commitWrites("", "b=kept");
    long secondOmittedRevision = omitCommitByRestore("second");
    runCommand("compact").waitForJson(0);
    cluster.stopNode(1);
    cluster.startNode(1);
    reconnectClient();

    assertRevisionIsOmitted(firstOmittedRevision);
    assertRevisionIsOmitted(secondOmittedRevision);
    for (long revision : List.of(firstOmittedRevision - 1, firstRevision, keptRevision)) {
      client.waitForPropagation(revision);
      assertThat(client.readAtLeast(revision, View::getRevision).value())
          .isGreaterThan(secondOmittedRevision);
    }
  }

  @Test
  void backupOfAnEarlierClientKeepsTheRevisionsThatALaterRestoreOmitted() throws IOException {
    long revision = omitCommitByRestore("first");
    Path backupFile = directory.resolve("second");
    runCommand("backup", backupFile).waitForJson(0);
    restoreCluster(copyWithoutRanges(backupFile).toString());

    // A known issue: journal/bug-restore-confirms-omitted-revision.md.
    ExpectedFailure.assertFails("to raise a throwable", () -> assertRevisionIsOmitted(revision));
  }

  @Test
  void backupOfAnEarlierClientKeepsTheRevisionsThatTheFirstRestoreOmitted() throws IOException {
    restoreCluster(backupDirectory + " --revision=" + TAIL_REVISION);
    long keptRevision = commitWrites("", "b=kept");
    Path backupFile = directory.resolve("file");
    runCommand("backup", backupFile).waitForJson(0);
    restoreCluster(copyWithoutRanges(backupFile).toString());

    assertRevisionIsOmitted(TAIL_REVISION + 1);
    client.waitForPropagation(keptRevision);
    for (Row<String> row : client.read(view -> view.find(ROWS.selectAll())).value()) {
      assertThat(client.readAtLeast(row.createRevision(), View::getRevision).value())
          .isGreaterThan(keptRevision);
    }
  }

  /** Returns {@code backupFile} as 0.4.0 writes it. */
  private Path copyWithoutRanges(Path backupFile) throws IOException {
    Path copy = directory.resolve("without-ranges");
    try (SnapshotFile source = SnapshotFile.open(new LocalDisk(), backupFile);
        SnapshotFileWriter writer = SnapshotFileWriter.createUnlocked(new LocalDisk(), copy)) {
      SnapshotManifest manifest = source.getManifest();
      for (int index = 0; index < manifest.getChunkCount(); index++) {
        writer.appendChunk(index, source.readChunk(index));
      }
      BackupAttachment attachment =
          new BackupAttachment(
              BackupAttachment.decode(manifest).revocations(), List.of(), new byte[0]);
      writer.commit(manifest.withAttachment(attachment.encode()));
    }
    return copy;
  }

  /** Returns the revision of a commit between a backup and its restore. */
  private long omitCommitByRestore(String fileName) throws IOException {
    Path backupFile = directory.resolve(fileName);
    runCommand("backup", backupFile).waitForJson(0);
    long revision = commitWrites("", "a=revoked");
    restoreCluster(backupFile.toString());
    return revision;
  }

  private void assertRevisionIsOmitted(long revision) {
    String message = "restored from a backup that lacks revision " + revision;
    TransactionOptions options = TransactionOptions.DEFAULT.withMinRevision(revision);
    try (Mirror mirror =
        Mirror.builder()
            .endpoints(cluster.getEndpoints())
            .revisionFloor(new RevisionFloor())
            .connect()) {
      for (Client caller : List.of(client, mirror)) {
        assertThatThrownBy(() -> caller.waitForPropagation(revision)).hasMessageContaining(message);
        assertThatThrownBy(() -> caller.readAtLeast(revision, View::getRevision))
            .hasMessageContaining(message);
        assertThatThrownBy(
                () -> caller.write(options, transaction -> transaction.put(ROWS, "a", "edited")))
            .hasMessageContaining(message);
      }
    }
    assertThatThrownBy(() -> putWithGuard(revision))
        .hasFieldOrPropertyWithValue("code", ErrorCode.GUARD_FAILED);
  }

  private void assertTailRevisionIsAmbiguous() {
    assertThatThrownBy(() -> client.readAtLeast(TAIL_REVISION, view -> view.find(ROWS.selectAll())))
        .hasMessageContaining("a recovery may have lost another commit");
    assertThatThrownBy(() -> putWithGuard(TAIL_REVISION))
        .isInstanceOfSatisfying(
            RevmirrorException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.GUARD_FAILED));
    assertThat(readRows()).containsEntry("a", "tail");
    putWithGuard(
        client.readFresh(view -> view.find(ROWS.selectAll())).value().getFirst().modRevision());
    assertThat(readRows()).containsEntry("a", "edited");
  }

  private void putWithGuard(long modRevision) {
    client.write(
        TransactionOptions.DEFAULT,
        transaction -> {
          transaction.requireModRevision(ROWS, "a", modRevision);
          transaction.put(ROWS, "a", "edited");
        });
  }
}
