package io.revmirror.cli.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.cli.CommandRun;
import io.revmirror.cli.Main;
import io.revmirror.cli.cluster.JavaProcess;
import io.revmirror.cli.command.Json;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.history.ContinuousBackup;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills a {@code watch} process at random lines while transactions commit, and resumes it from the
 * position of its last whole commit. {@code -Dfeed.killCount} and {@code -Dfeed.seed} vary the run.
 */
class KilledConsumerTest {
  private static final Table<String> ROWS = Table.ofStrings("");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int KILL_COUNT = Integer.getInteger("feed.killCount", 4);
  private static final int MAX_COMMIT_COUNT_PER_RUN = 40;

  private final Random random = new Random(Long.getLong("feed.seed", 1));
  private final Map<String, String> model = new HashMap<>();
  private final List<String> expectedChanges = new ArrayList<>();
  private final List<String> consumedChanges = new ArrayList<>();
  private String position = "1";
  @TempDir Path directory;

  @Test
  @Timeout(value = 30, unit = TimeUnit.MINUTES)
  void seesEachCommitWholeAndOnceAcrossCompactionsAndLeaderChanges() throws Exception {
    Path backupDirectory = directory.resolve("backup");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory.resolve("cluster"), 3);
        StoreClient client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect();
        ContinuousBackup backup =
            ContinuousBackup.start(
                cluster.getEndpoints(), null, null, backupDirectory, BackupSchedule.DEFAULT)) {
      await().atMost(TIMEOUT).until(() -> backup.getSavedRevision() > 0);
      for (int run = 0; run <= KILL_COUNT; run++) {
        long revision = commitTransactions(client);
        if (run % 2 == 1) {
          await().atMost(TIMEOUT).until(() -> backup.getSavedRevision() >= revision);
          CommandRun.start(cluster.getEndpoints(), "compact").waitForOutput();
        }
        Process consumer = startConsumer(cluster, backupDirectory);
        try (BufferedReader output = consumer.inputReader(UTF_8)) {
          List<String> lines = new ArrayList<>(List.of(output.readLine()));
          if (run % 3 == 1) {
            int leaderId = cluster.waitUntilReady();
            cluster.stopNode(leaderId);
            cluster.startNode(leaderId);
            cluster.waitUntilReady();
          }
          commitTransactions(client);
          int remainingCount = expectedChanges.size() - consumedChanges.size();
          int lineCount = run == KILL_COUNT ? remainingCount : 1 + random.nextInt(remainingCount);
          while (lines.size() < lineCount) {
            lines.add(requireNonNull(output.readLine(), "the watch has ended"));
          }
          consumeWholeCommits(lines);
        } finally {
          consumer.destroyForcibly().waitFor();
        }
      }
      assertThat(consumedChanges).isEqualTo(expectedChanges);
    }
  }

  private Process startConsumer(EmbeddedCluster cluster, Path backupDirectory) throws IOException {
    List<String> arguments =
        List.of(
            "watch",
            "--json",
            "--previous",
            "--after=" + position,
            "--backup=" + backupDirectory,
            CommandRun.formatEndpointsOption(cluster.getEndpoints()));
    return JavaProcess.createBuilder(
            List.of("-Xmx128m", "-XX:TieredStopAtLevel=1"), Main.class.getName(), arguments)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  /** Returns the last revision. */
  private long commitTransactions(StoreClient client) {
    long revision = 0;
    for (int count = 1 + random.nextInt(MAX_COMMIT_COUNT_PER_RUN); count > 0; count--) {
      Map<String, String> writes = new TreeMap<>();
      random
          .ints(1 + random.nextInt(30), 0, 200)
          .mapToObj(number -> "key" + number)
          .forEach(
              key ->
                  writes.put(
                      key,
                      model.containsKey(key) && random.nextBoolean()
                          ? ""
                          : "v" + random.nextInt()));
      revision =
          client
              .write(
                  transaction ->
                      writes.forEach(
                          (key, value) -> {
                            if (value.isEmpty()) {
                              transaction.delete(ROWS, key);
                            } else {
                              transaction.put(ROWS, key, value);
                            }
                          }))
              .revision();
      for (Map.Entry<String, String> write : writes.entrySet()) {
        String key = write.getKey();
        expectedChanges.add(
            formatChange(revision, key, model.getOrDefault(key, ""), write.getValue()));
        model.compute(key, (_, _) -> write.getValue().isEmpty() ? null : write.getValue());
      }
    }
    return revision;
  }

  private void consumeWholeCommits(List<String> lines) throws IOException {
    Map<String, String> commit = new TreeMap<>();
    for (String line : lines) {
      JsonNode change = Json.MAPPER.readTree(line);
      String key = change.required("key").asText();
      String text =
          formatChange(
              change.get("revision").asLong(),
              key,
              change.at("/previous/value").asText(),
              change.path("value").asText());
      assertThat(commit.put(key, text)).isNull();
      if (change.path("last_in_commit").asBoolean()) {
        consumedChanges.addAll(commit.values());
        commit.clear();
        position = change.get("position").asText();
      }
    }
  }

  private static String formatChange(
      long revision, String key, String previousValue, String value) {
    return revision + " " + key + ":" + previousValue + ">" + value;
  }
}
