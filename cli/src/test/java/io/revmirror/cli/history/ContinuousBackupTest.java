package io.revmirror.cli.history;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.revmirror.cli.CommandRun;
import io.revmirror.cli.Main;
import io.revmirror.cli.cluster.JavaProcess;
import io.revmirror.client.RejectedException;
import io.revmirror.client.history.BackupArchive;
import io.revmirror.client.history.ContinuousBackup;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.history.model.HistoryGap;
import io.revmirror.client.internal.history.BackupDirectory;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContinuousBackupTest extends BackupFixture {
  @Test
  void answersHistoryExportAndRestoreWithoutTheCluster() throws IOException {
    runCommand("index create by_role --prefix=p/ --field=/role").waitForJson(0);
    long grantRevision =
        runCommand("put p/1 {\"role\":\"admin\"} --reason=OPS-1")
            .waitForJson(0)
            .get("revision")
            .asLong();
    String expectedExport = runCommand("export").waitForOutput();
    waitUntilSaved();
    runCommand("compact").waitForJson(0);
    backup.close();
    commitWrites("", "p/10={}");
    commitWrites("", "p/1");
    startBackup(BackupSchedule.DEFAULT);
    waitUntilSaved();
    backup.close();
    cluster.close();

    JsonNode changes = runOnBackup("history p/1").waitForJson(0).get("changes");
    assertThat(changes)
        .map(change -> change.<ObjectNode>deepCopy().without("time").toString().replace('"', '\''))
        .containsExactly(
            "{'revision':%d,'identity':'loopback','reason':'OPS-1','value':'{\\'role\\':\\'admin\\'}'}"
                .formatted(grantRevision),
            "{'revision':%d,'identity':'loopback','reason':null,'deleted_count':1,'value':null}"
                .formatted(grantRevision + 2));
    assertThat(
            runOnBackup("history --identity=loopback")
                .waitForJson(0)
                .findValuesAsText("change_count"))
        .containsExactly("1", "2");
    assertThat(runOnBackup("export --revision=" + grantRevision).waitForOutput())
        .isEqualTo(expectedExport);
    assertThat(getErrorCode(runOnBackup("export --revision=99"))).isEqualTo("FUTURE_REVISION");
    assertThat(getErrorCode(runOnBackup("export --time=2001-01-01T00:00+02:00")))
        .isEqualTo("COMPACTED");

    Path restored = directory.resolve("restored");
    Object[] paths = {
      backupDirectory,
      "--data-dir",
      restored.resolve("node-1/data"),
      "--marker-dir",
      restored.resolve("markers")
    };
    String restoreWords = "restore --node-id=1 --members=1=127.0.0.1:7400 --revision=";
    assertThat(getErrorCode(runCommand(restoreWords + 99, paths))).isEqualTo("FUTURE_REVISION");
    assertThat(restored).doesNotExist();
    runCommand(restoreWords + grantRevision, paths).waitForJson(0);
    cluster = EmbeddedCluster.start(restored, 1);
    assertThat(runCommand("export").waitForOutput()).isEqualTo(expectedExport);
    assertThat(runCommand("index query by_role admin").waitForJson(0).findValuesAsText("key"))
        .containsExactly("p/1");

    assertThat(getErrorCode(runCommand("backup", "--continuous", backupDirectory)))
        .isEqualTo("CLUSTER_MISMATCH");
    assertThat(
            getErrorCode(applyWholePlan("revert --from-revision=2 --to-revision=" + grantRevision)))
        .isEqualTo("CLUSTER_MISMATCH");
    assertThat(getErrorCode(runCommand("backup", "--continuous", directory)))
        .isEqualTo("PRECONDITION_FAILED");
    assertThat(runCommand("export").waitForOutput()).isEqualTo(expectedExport);
  }

  @ParameterizedTest
  @ValueSource(strings = {"file", "backup --revision=2", "snapshot"})
  void restoreKeepsTheRevokedIdentities(String source) throws IOException {
    commitWrites("", "a=1");
    runCommand("identity revoke reinstated-job").waitForJson(0);
    runCommand("identity revoke stolen-job").waitForJson(0);
    waitUntilRevoked("reinstated-job", "stolen-job");
    backup.close();
    runCommand("identity reinstate reinstated-job").waitForJson(0);
    startBackup(BackupSchedule.DEFAULT);
    waitUntilRevoked("stolen-job");
    runCommand("backup", directory.resolve("file")).waitForJson(0);

    restoreCluster(
        source.equals("snapshot") ? findFile(1, source).toString() : directory + "/" + source);
    assertThat(runCommand("status").waitForJson(0).get("revoked_identities"))
        .map(JsonNode::asText)
        .containsExactly("stolen-job");
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.snapshot", "*.segment", "*"})
  void recoversFromLostFilesAndReportsTheGap(String glob) throws IOException {
    commitWrites("", "a=1");
    waitUntilSaved();
    backup.close(); // A run writes its own last segment again.
    startBackup(BackupSchedule.DEFAULT);
    Path trash = directory.resolve("trash");
    if (glob.equals("*")) {
      Files.move(backupDirectory, trash);
    } else {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(backupDirectory, glob)) {
        Files.move(files.iterator().next(), trash);
      }
    }
    await().atMost(TIMEOUT).until(() -> !backup.listGaps().isEmpty());
    commitWrites("", "a=2");
    long revision = waitUntilSaved();

    assertThat(runOnBackup("export").waitForOutput())
        .isEqualTo(runCommand("export").waitForOutput());
    assertThat(BackupArchive.open(backupDirectory).listGaps())
        .hasSize(1)
        .isEqualTo(backup.listGaps());
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              JsonNode status = runCommand("status").waitForJson(0);
              assertThat(status.get("mirrors")).isEmpty();
              assertThat(status.at("/backups/0/revision").asLong()).isEqualTo(revision);
              assertThat(status.at("/backups/0/lag_revisions").asLong(-1)).isZero();
            });
  }

  /** The catalog lists a snapshot of revision 1, and ends at revision 2. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void unlistedSnapshotBesideACatalogRestoresItsOwnRows(int revisionInName) throws IOException {
    commitWrites("", "a=1");
    waitUntilSaved();
    backup.close();
    cluster.close();
    cluster = EmbeddedCluster.start(directory.resolve("other"), 1);
    runCommand("put a unlisted").waitForJson(0);
    Path snapshot = writeSnapshot(revisionInName);

    assertThat(restoreAndExport(snapshot)).contains("unlisted");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void unlistedSnapshotOfTheSameClusterIsRefused(int revisionInName) throws IOException {
    commitWrites("", "a=1");
    commitWrites("", "a=2");
    waitUntilSaved();
    backup.close();

    assertThat(runRestore(writeSnapshot(revisionInName)).waitForJson(1).get("message").asText())
        .contains("revision 3", "does not list");
    assertThat(directory.resolve("restored")).doesNotExist();
  }

  @Test
  void catalogSubstitutesOnlyForAListedSnapshot() throws IOException {
    backup.close();
    startBackup(new BackupSchedule(Duration.ofSeconds(1), Duration.ofDays(1)));
    commitWrites("", "a=listed");
    waitForSnapshot(2);
    backup.close();
    startBackup(BackupSchedule.DEFAULT);
    commitWrites("", "a=later");
    waitUntilSaved();
    backup.close();
    Files.writeString(findFile(2, "snapshot"), "damaged");

    runRestore(getSnapshotPath(3)).waitForJson(1);
    assertThat(restoreAndExport(findFile(2, "snapshot"))).contains("listed");
  }

  @Test
  void stoppingWithoutARestorableStateIsAnError() throws IOException {
    cluster.close();
    Files.delete(findFile(1, "snapshot"));
    backup.close();
    assertThat(backup.getCompletion().exceptionNow()).hasMessageContaining("cannot be restored");

    cluster = EmbeddedCluster.start(directory.resolve("cluster"), 1);
    startBackup(BackupSchedule.DEFAULT);
    await().atMost(TIMEOUT).until(() -> backup.getSavedRevision() == 1);
    assertThat(backup.listGaps()).isEmpty();
  }

  @Test
  void stoppingWithADamagedSnapshotIsAnError() throws IOException {
    cluster.close();
    corruptSnapshot(1);
    backup.close();
    assertThat(backup.getCompletion()).isCompletedExceptionally();

    cluster = EmbeddedCluster.start(directory.resolve("cluster"), 1);
    startBackup(BackupSchedule.DEFAULT);
    await().atMost(TIMEOUT).until(() -> backup.getSavedRevision() == 1);
  }

  @Test
  void backupThatStartsDuringAnOutageContinuesAfterIt() throws IOException {
    backup.close();
    commitWrites("", "a=1");
    cluster.stopNode(1);
    startBackup(BackupSchedule.DEFAULT);
    cluster.startNode(1);
    await().atMost(TIMEOUT).until(() -> backup.getSavedRevision() == 2);
  }

  @Test
  void savedCommitImpliesTheRevocationsBeforeIt() throws IOException {
    for (int index = 0; index < 10; index++) {
      runCommand("identity revoke job" + index).waitForJson(0);
      commitWrites("", "a=1");
      waitUntilSaved();
      assertThat(
              requireNonNull(
                      BackupDirectory.list(new LocalDisk(), backupDirectory)
                          .readCatalog()
                          .revocations())
                  .names())
          .contains("job" + index);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void exitCodeAfterSigtermTellsWhetherTheBackupIsIntact(int expectedCode)
      throws IOException, InterruptedException {
    backup.close();
    Process process = startBackupProcess();
    try {
      waitUntilStarted(process);
      if (expectedCode == 1) {
        cluster.stopNode(1);
        corruptSnapshot(1);
      }
      process.toHandle().destroy();
      assertThat(process.waitFor()).isEqualTo(expectedCode);
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void timeSelectsALiveCommitButNotOneOfAnOutage() throws IOException {
    Instant time = commitAroundTime();
    String earlierCommitTime = findTime(waitUntilSaved() - 1);
    backup.close();
    commitWrites("", "a=late");
    startBackup(BackupSchedule.DEFAULT);

    assertThat(getErrorCode(runOnBackup("export --time=" + findTime(waitUntilSaved()))))
        .isIn("PRECONDITION_FAILED", "FUTURE_REVISION");
    assertThat(runOnBackup("export --time=" + time).waitForOutput()).contains("earlier");
    assertThat(runOnBackup("export --time=" + earlierCommitTime).waitForOutput())
        .contains("earlier");
  }

  @Test
  void timeAfterTheLastCommitOfAnIdleStoreBecomesAvailable() {
    commitAroundTime();
    long revision = waitUntilSaved();
    Instant time = Instant.now().plusMillis(100);
    await()
        .atMost(TIMEOUT)
        .ignoreException(RejectedException.class)
        .until(() -> BackupArchive.open(backupDirectory).findRevisionAt(time) == revision);
    assertThat(getErrorCode(runOnBackup("export --time=" + time.plusSeconds(3600))))
        .isEqualTo("FUTURE_REVISION");
  }

  @Test
  void periodWithoutCommitsHasAnEmptyHistory() {
    Instant time = commitAroundTime();

    String period = " --from-time=" + time + " --to-time=" + time.plusMillis(1);
    assertThat(runOnBackup("history a" + period).waitForJson(0).get("changes")).isEmpty();
    assertThat(runOnBackup("history" + period).waitForJson(0).get("writers")).isEmpty();
    assertThat(getErrorCode(applyWholePlan("revert" + period))).isEqualTo("INVALID_REQUEST");
    assertThat(
            runOnBackup("history a --from-revision=3 --to-revision=2")
                .waitForJson(2)
                .get("error")
                .asText())
        .isEqualTo("INVALID_REQUEST");
  }

  @Test
  void recordsAGapAndRefusesRequestsThatSpanIt() throws IOException {
    commitWrites("", "a=2");
    waitUntilSaved();
    backup.close();
    commitWrites("", "a=3");
    commitWrites("", "a=4");
    runCommand("compact").waitForJson(0);
    BackupSchedule schedule = new BackupSchedule(Duration.ofSeconds(1), Duration.ofDays(30));
    startBackup(schedule);
    waitUntilSaved();
    commitWrites("", "a=5");
    waitUntilSaved();

    assertThat(backup.listGaps()).containsExactly(new HistoryGap(3, 4));
    for (String words :
        List.of("history a", "export --revision=3", "revert --from-revision=4 --to-revision=5")) {
      assertThat(runOnBackup(words).waitForJson(1).get("message").asText())
          .contains("gap: it lacks revisions 3 to 4");
    }
    assertThat(runOnBackup("history a --to-revision=2").waitForJson(0).findValuesAsText("value"))
        .containsExactly("2");
    waitForSnapshot(5);
    applyWholePlan("revert --from-revision=5 --to-revision=5").waitForJson(0);
    assertThat(readRows()).isEqualTo(Map.of("a", "4"));
    assertThat(ContinuousBackup.readSchedule(backupDirectory)).isEqualTo(schedule);
  }

  @Test
  void volumeThatAppearsDuringTheWaitForALeaderKeepsItsSchedule() throws Exception {
    BackupSchedule schedule = new BackupSchedule(Duration.ofHours(2), Duration.ofDays(90));
    backup.close();
    startBackup(schedule);
    backup.close();
    Path volume = Files.move(backupDirectory, directory.resolve("volume"));
    int port = cluster.getEndpoints().getFirst().port();
    cluster.stopNode(1);
    Process process = startBackupProcess();
    try {
      try (ServerSocket listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress())) {
        listener.setSoTimeout((int) TIMEOUT.toMillis());
        // The command opens its first connection before it starts the backup.
        try (var _ = listener.accept();
            var _ = listener.accept()) {
          Files.move(volume, backupDirectory);
        }
      }
      cluster.startNode(1);
      waitUntilStarted(process);
      process.toHandle().destroy();
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
    assertThat(ContinuousBackup.readSchedule(backupDirectory)).isEqualTo(schedule);
  }

  /**
   * Returns a time between two commits, over 2 ms before the second. It repeats them if a stall of
   * this machine has made the backup receive one late.
   */
  private Instant commitAroundTime() {
    return await()
        .atMost(TIMEOUT)
        .ignoreException(RejectedException.class)
        .until(
            () -> {
              long revision = commitWrites("", "a=earlier");
              Instant time = Instant.now().plusMillis(1);
              await().atMost(TIMEOUT).until(() -> Instant.now().isAfter(time.plusMillis(3)));
              commitWrites("", "a=later");
              waitUntilSaved();
              assertThat(BackupArchive.open(backupDirectory).findRevisionAt(time))
                  .isEqualTo(revision);
              return time;
            },
            _ -> true);
  }

  private String findTime(long revision) {
    return runOnBackup("history a --from-revision=" + revision)
        .waitForJson(0)
        .at("/changes/0/time")
        .asText();
  }

  private Path getSnapshotPath(int revision) throws IOException {
    String listedName = findFile(1, "snapshot").getFileName().toString();
    return backupDirectory.resolve(listedName.replaceFirst("1[.]", revision + "."));
  }

  private Path writeSnapshot(int revisionInName) throws IOException {
    Path snapshot = getSnapshotPath(revisionInName);
    Files.deleteIfExists(snapshot);
    runCommand("backup", snapshot).waitForJson(0);
    return snapshot;
  }

  private CommandRun runRestore(Path snapshot) {
    return runCommand(
        "restore --node-id=1 --members=1=127.0.0.1:7400",
        snapshot,
        "--data-dir=" + directory.resolve("restored/node-1/data"),
        "--marker-dir=" + directory.resolve("restored/markers"));
  }

  private String restoreAndExport(Path snapshot) throws IOException {
    cluster.close();
    runRestore(snapshot).waitForJson(0);
    cluster = EmbeddedCluster.start(directory.resolve("restored"), 1);
    return runCommand("export").waitForOutput();
  }

  private Process startBackupProcess() throws IOException {
    List<String> arguments =
        List.of(
            "backup",
            "--continuous",
            backupDirectory.toString(),
            CommandRun.formatEndpointsOption(cluster.getEndpoints()));
    return JavaProcess.createBuilder(List.of(), Main.class.getName(), arguments)
        .redirectErrorStream(true)
        .start();
  }

  private static void waitUntilStarted(Process process) {
    assertThat(
            process.inputReader().lines().anyMatch(line -> line.startsWith("saving the commits")))
        .isTrue();
  }

  private void waitUntilRevoked(String... names) {
    RevokedIdentities expected = new RevokedIdentities(List.of(names));
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                expected.equals(
                    BackupDirectory.list(new LocalDisk(), backupDirectory)
                        .readCatalog()
                        .revocations()));
  }
}
