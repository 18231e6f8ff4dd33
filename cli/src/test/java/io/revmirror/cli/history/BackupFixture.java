package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.revmirror.cli.CommandRun;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.View;
import io.revmirror.client.history.ContinuousBackup;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A one-node cluster with a running continuous backup. */
abstract class BackupFixture {
  static final Table<String> ROWS = Table.ofStrings("");
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  Path backupDirectory;
  EmbeddedCluster cluster;
  StoreClient client;
  ContinuousBackup backup;

  @BeforeEach
  void startCluster() throws IOException {
    backupDirectory = directory.resolve("backup");
    cluster = EmbeddedCluster.start(directory.resolve("cluster"), 1);
    client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect();
    startBackup(BackupSchedule.DEFAULT);
  }

  @AfterEach
  void stopCluster() {
    backup.close();
    client.close();
    cluster.close();
    assertThat(backup.getCompletion()).isCompleted();
  }

  void startBackup(BackupSchedule schedule) throws IOException {
    backup = ContinuousBackup.start(cluster.getEndpoints(), null, null, backupDirectory, schedule);
  }

  void assertBackupStops() throws IOException {
    try (ContinuousBackup resumed =
        ContinuousBackup.start(
            cluster.getEndpoints(), null, null, backupDirectory, BackupSchedule.DEFAULT)) {
      assertThat(resumed.getCompletion())
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("HISTORY_MISMATCH");
    }
  }

  /** Commits writes of the form {@code key=value}, or {@code key} for a deletion. */
  long commitWrites(String reason, String... writes) {
    return client
        .write(
            TransactionOptions.DEFAULT.withReason(reason),
            transaction -> {
              for (String write : writes) {
                String[] parts = write.split("=", 2);
                if (parts.length == 2) {
                  transaction.put(ROWS, parts[0], parts[1]);
                } else {
                  transaction.delete(ROWS, write);
                }
              }
            })
        .revision();
  }

  long waitUntilSaved() {
    long revision = client.readFresh(View::getRevision).value();
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> backup.getSavedRevision() >= revision);
    return revision;
  }

  /** Returns a copy of the directory {@code source}, made during a restart of the node. */
  Path copyDisk(Path source) throws IOException {
    Path copy = Files.createTempDirectory(directory, "copies").resolve("old");
    cluster.stopNode(1);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(source.relativize(path)));
      }
    }
    cluster.startNode(1);
    reconnectClient();
    return copy;
  }

  /** Restarts the node with a result of {@link #copyDisk} in place of {@code target}. */
  void restoreDisk(Path copy, Path target) throws IOException {
    cluster.stopNode(1);
    Path dataDirectory = cluster.getDataDirectory(1);
    Path lost = Files.move(target, copy.resolveSibling("lost"));
    Files.move(copy, target);
    if (!target.equals(dataDirectory)) {
      // The rollback of a whole device also keeps the inode by which a node detects a copy.
      Path idFile = dataDirectory.resolve("location-id");
      Files.move(
          lost.resolve(target.relativize(idFile)), idFile, StandardCopyOption.REPLACE_EXISTING);
    }
    cluster.startNode(1).getService().join();
  }

  /** Recovers from {@code diskCopy} with its whole log as the tail, and returns a new revision. */
  long recoverAndCommit(Path diskCopy) throws IOException {
    Files.deleteIfExists(diskCopy.resolve("commit-hint"));
    restoreDisk(diskCopy, cluster.getDataDirectory(1));
    runCommand("recover --yes").waitForJson(0);
    reconnectClient();
    return commitWrites("", "key=new");
  }

  /**
   * Replaces the cluster and the client with ones that are restored from the path and options in
   * {@code source}.
   */
  void restoreCluster(String source) throws IOException {
    backup.close();
    cluster.close();
    Path restored = Files.createTempDirectory(directory, "restored");
    runCommand(
            "restore --node-id=1 --members=1=127.0.0.1:7400 " + source,
            "--data-dir",
            restored.resolve("node-1/data"),
            "--marker-dir",
            restored.resolve("markers"))
        .waitForJson(0);
    cluster = EmbeddedCluster.start(restored, 1);
    reconnectClient();
  }

  void reconnectClient() {
    cluster.waitUntilReady();
    client.close();
    client =
        StoreClient.builder()
            .endpoints(cluster.getEndpoints())
            .revisionFloor(new RevisionFloor())
            .connect();
  }

  /** Returns the data files that start at {@code revision}, whichever run wrote them. */
  List<Path> listFiles(long revision, String extension) throws IOException {
    String prefix = String.format(Locale.ROOT, "%019d.", revision);
    try (Stream<Path> paths = Files.list(backupDirectory)) {
      return paths
          .filter(path -> path.getFileName().toString().startsWith(prefix))
          .filter(path -> path.toString().endsWith("." + extension))
          .toList();
    }
  }

  Path findFile(long revision, String extension) throws IOException {
    List<Path> paths = listFiles(revision, extension);
    assertThat(paths).hasSize(1);
    return paths.getFirst();
  }

  void waitForSnapshot(long revision) {
    await().atMost(TIMEOUT).until(() -> !listFiles(revision, "snapshot").isEmpty());
  }

  void corruptSnapshot(long revision) throws IOException {
    Path path = findFile(revision, "snapshot");
    byte[] bytes = Files.readAllBytes(path);
    bytes[20] ^= 1;
    Files.write(path, bytes);
  }

  Map<String, String> readRows() {
    return client.readFresh(view -> view.find(ROWS.selectAll())).value().stream()
        .collect(Collectors.toMap(Row::key, Row::value));
  }

  CommandRun runCommand(String words, Object... arguments) {
    return CommandRun.startWithJson(cluster.getEndpoints(), words, arguments);
  }

  CommandRun runOnBackup(String words) {
    return runCommand(words, "--backup", backupDirectory);
  }

  /**
   * Applies the revert {@code words} with an unreviewed plan, which also has the possibly revoked
   * rows. The plan is empty if the preview fails.
   */
  CommandRun applyWholePlan(String words) {
    Path planFile = directory.resolve("plan-" + UUID.randomUUID());
    String flag = " --include-possibly-revoked";
    runOnBackup(words.replace(flag, "") + flag + " --save-plan=" + planFile).exitCode().join();
    if (Files.notExists(planFile)) {
      assertThatCode(() -> Files.createFile(planFile)).doesNotThrowAnyException();
    }
    return runOnBackup(words + " --yes --plan=" + planFile);
  }

  static String getErrorCode(CommandRun run) {
    return run.waitForJson(1).get("error").asText();
  }
}
