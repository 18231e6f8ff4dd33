package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.cli.CommandRun;
import io.revmirror.client.StoreClient;
import io.revmirror.client.history.ContinuousBackup;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.internal.sync.ChangeStream;
import io.revmirror.client.internal.sync.StreamFeed;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves a watch or a continuous backup between nodes. */
class StreamFailoverTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  @Test
  void watchAndBackupFollowTheReplacementOfAllEndpoints() throws IOException {
    Path backupDirectory = directory.resolve("backup");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1);
        ContinuousBackup backup =
            ContinuousBackup.start(
                cluster.getEndpoints(), null, null, backupDirectory, BackupSchedule.DEFAULT)) {
      List<Endpoint> oldEndpoints = cluster.getEndpoints();
      CommandRun watch = CommandRun.start(oldEndpoints, "watch", "--limit=2");
      await().atMost(TIMEOUT).until(() -> watch.errorOutput().toString().contains("watching"));
      Endpoint endpoint = cluster.startNode(2).getEndpoint();
      CommandRun.start(oldEndpoints, "member", "add", 2, endpoint).waitForOutput();
      long firstRevision = putRow(oldEndpoints, "a");
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  backup.getSavedRevision() >= firstRevision
                      && !watch.output().toString().isEmpty());
      CommandRun.start(List.of(endpoint), "member", "remove", 1).waitForOutput();
      cluster.stopNode(1);

      long revision = putRow(List.of(endpoint), "b");

      assertThat(watch.waitForOutput())
          .isEqualTo("%d\tput\ta\tx\n%d\tput\tb\tx\n".formatted(firstRevision, revision));
      await().atMost(TIMEOUT).until(() -> backup.getSavedRevision() >= revision);
      assertThat(backup.listGaps()).isEmpty();

      // The loss of the directory requires a snapshot and another stream from the new member.
      Files.move(backupDirectory, directory.resolve("moved"));
      await().atMost(TIMEOUT).until(() -> !backup.listGaps().isEmpty());
      long lastRevision = putRow(List.of(endpoint), "c");
      await().atMost(TIMEOUT).until(() -> backup.getSavedRevision() >= lastRevision);
    }
  }

  /** The commits exceed the feed's queue and the socket buffers. */
  @Test
  void blockedListenerMissesNoBatchAcrossARestart() throws IOException {
    CompletableFuture<Boolean> listenerResult = new CompletableFuture<>();
    List<Long> revisions = new CopyOnWriteArrayList<>();
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1);
        StoreClient client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect();
        Environment environment = SystemEnvironment.create(null);
        ChangeStream stream =
            new ChangeStream(environment, new ClusterSelector(cluster.getEndpoints(), null))) {
      StreamFeed feed =
          stream.follow(
              1,
              OptionalLong.empty(),
              batch -> revisions.add(batch.getRevision()) && listenerResult.join());
      try {
        for (int index = 0; index < 60; index++) {
          client.put(new byte[] {1}, new byte[500_000]);
        }
        await().atMost(TIMEOUT).until(() -> !revisions.isEmpty());
        cluster.stopNode(1);
        cluster.startNode(1);
        cluster.waitUntilReady();
      } finally {
        listenerResult.complete(true);
      }

      await().atMost(TIMEOUT).until(() -> feed.getCompletion().isDone() || revisions.size() >= 60);
      assertThat(revisions).isEqualTo(LongStream.rangeClosed(2, 61).boxed().toList());
    }
  }

  private static long putRow(List<Endpoint> endpoints, String key) {
    return CommandRun.startWithJson(endpoints, "put", key, "x")
        .waitForJson(0)
        .get("revision")
        .asLong();
  }
}
