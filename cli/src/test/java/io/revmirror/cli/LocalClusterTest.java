package io.revmirror.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.cli.cluster.ClusterLayout;
import io.revmirror.cli.cluster.FileTrees;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives node processes and a mirror shell as a script would, through commands and pid files. */
class LocalClusterTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    int basePort = ClusterLayout.findFreeBasePort();
    JsonNode result =
        CommandRun.startWithJson(
                List.of(), "cluster start --nodes 3 --base-port " + basePort, "--dir", directory)
            .waitForJson(0);
    cluster = LocalCluster.open(directory);
    assertThat(result.at("/endpoints/2").asText()).isEqualTo("127.0.0.1:" + (basePort + 2));
    assertThat(result.at("/etcd_endpoints/0").asText()).isEqualTo("127.0.0.1:" + (basePort + 10));
    runForJson("ready");
  }

  @AfterEach
  void destroyCluster() {
    cluster.destroy();
  }

  @Test
  void refusesWritesAndReadsWithoutAMajority() throws IOException {
    runForJson("put key saved");
    try (MirrorShell shell = new MirrorShell(cluster.getEndpoints())) {
      assertThat(waitForValues(shell, "get key")).containsExactly("saved");
      killNode(1);
      killNode(2);
      await()
          .atMost(TIMEOUT)
          .until(() -> shell.runLine("get key").path("error").asText().equals("STALE"));
      assertThat(runForError("put key refused")).isEqualTo("NO_QUORUM");
      assertThat(shell.runLine("get key --fresh").get("error").asText()).isEqualTo("NO_QUORUM");
      JsonNode stale = shell.runLine("get key --max-staleness 3600");
      assertThat(stale.at("/rows/0/value").asText()).isEqualTo("saved");
      assertThat(stale.get("staleness_ms").asLong()).isGreaterThan(2000);
      assertThat(shell.runLine("get key --max-staleness 1.5").get("error").asText())
          .isEqualTo("STALE");
      for (String options : List.of("0", "NaN", "60 --fresh", "60 --at-least 2")) {
        assertThat(shell.runLine("get key --max-staleness " + options).get("message").asText())
            .startsWith("--max-staleness");
      }

      Files.move(directory.resolve("node-1/data"), directory.resolve("lost-disk"));
      runForJson("cluster start --node 1", "--dir", directory);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(runForJson("status").get("nodes").findValuesAsText("role"))
                      .startsWith("recovering", "unreachable"));
      assertThat(runForError("put key refused")).isEqualTo("NO_QUORUM");

      try (MirrorShell lateShell = new MirrorShell(cluster.getEndpoints())) {
        assertThat(lateShell.runLine("get key").get("error").asText()).isEqualTo("NOT_READY");
        runForJson("cluster start", "--dir", directory);
        assertThat(waitForValues(lateShell, "get key")).containsExactly("saved");
      }
      assertThat(waitForValues(shell, "get key --fresh")).containsExactly("saved");
    }
  }

  @Test
  void keepsRowsAndOutcomesAcrossCompactionAndRestart() throws Exception {
    runForJson("index create by_owner --prefix devices/ --field /owner");
    JsonNode commit = runForJson("put devices/1 {\"owner\":\"acme\"}");
    try (MirrorShell shell = new MirrorShell(cluster.getEndpoints())) {
      assertThat(waitForValues(shell, "index query by_owner acme --limit 1")).hasSize(1);
      assertThat(shell.runLine("put 'unterminated").get("error").asText())
          .isEqualTo("INVALID_REQUEST");
      assertThat(shell.runLine("txn -").get("error").asText()).isEqualTo("INVALID_REQUEST");
      shell.sendSignal("STOP");
      runForJson("cluster stop", "--dir", directory);
      assertThat(runForError("status")).isEqualTo("UNAVAILABLE");
      runForJson("cluster start", "--dir", directory);
      runForJson("put devices/1 {\"owner\":\"globex\"}");
      runForJson("put devices/2 {\"owner\":\"globex\"}");
      runForJson("compact");
      shell.sendSignal("CONT");

      assertThat(waitForValues(shell, "index query by_owner acme --fresh")).isEmpty();
      assertThat(waitForValues(shell, "index query by_owner globex")).hasSize(2);
    }
    for (int nodeId : cluster.getLayout().getNodeIds()) {
      killNode(nodeId);
    }
    assertThat(runForError("cluster start --nodes 5", "--dir", directory))
        .isEqualTo("INVALID_REQUEST");
    runForJson("cluster start", "--dir", directory);

    JsonNode outcome = runForJson("resolve", commit.get("transaction_id").asText());
    assertThat(outcome.get("committed").asBoolean()).isTrue();
    assertThat(outcome.get("revision").asLong()).isEqualTo(commit.get("revision").asLong());
  }

  @Test
  void recoversWithoutALostNodeWhileAMirrorRuns() throws Exception {
    JsonNode commit = runForJson("put key saved");
    try (MirrorShell shell = new MirrorShell(cluster.getEndpoints())) {
      assertThat(waitForValues(shell, "get key")).containsExactly("saved");
      cluster.close();
      FileTrees.deleteTree(cluster.getMarkerDirectory());
      cluster.startNode(1);
      cluster.startNode(2);

      JsonNode preview = runForJson("recover --absent 3");
      JsonNode result = runForJson("recover --absent 3 --yes");

      assertThat(preview.path("cluster_id").isTextual()).isFalse();
      assertThat(result.get("previous_cluster_id").asText())
          .isEqualTo(cluster.getLayout().clusterId().toString());
      assertThat(result.get("may_lose_commits").asBoolean()).isFalse();
      assertThat(runForJson("status").get("cluster_id")).isEqualTo(result.get("cluster_id"));
      assertThat(runForError("recover --absent 3 --yes")).isEqualTo("PRECONDITION_FAILED");
      assertThat(waitForValues(shell, "get key --fresh")).containsExactly("saved");
    }
    assertThat(runForJson("resolve", commit.get("transaction_id").asText()).get("revision"))
        .isEqualTo(commit.get("revision"));
    // The other two ports of the process serve the new cluster.
    URI readiness =
        URI.create("http://" + cluster.getLayout().getHttpEndpoints().getFirst() + "/readyz");
    Endpoint etcdEndpoint = cluster.getLayout().getEtcdEndpoints().getFirst();
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              readiness.toURL().openStream().close();
              new Socket(etcdEndpoint.host(), etcdEndpoint.port()).close();
            });

    cluster.startAll();
    await().atMost(TIMEOUT).until(() -> !cluster.isRunning(3));
    cluster.stopAll();
    cluster.startAll();
    assertThat(runForJson("get key").findValuesAsText("value")).containsExactly("saved");
  }

  /** Returns the values of the first result of {@code line} that is not an error. */
  private static List<String> waitForValues(MirrorShell shell, String line) {
    return await()
        .atMost(TIMEOUT)
        .until(() -> shell.runLine(line), result -> !result.has("error"))
        .findValuesAsText("value");
  }

  private void killNode(int nodeId) throws IOException {
    String pid = Files.readString(directory.resolve("node-" + nodeId + "/pid")).strip();
    ProcessHandle.of(Long.parseLong(pid)).orElseThrow().destroyForcibly();
    await().atMost(TIMEOUT).until(() -> !cluster.isRunning(nodeId));
  }

  private JsonNode runForJson(String words, Object... arguments) {
    return CommandRun.startWithJson(cluster.getEndpoints(), words, arguments).waitForJson(0);
  }

  private String runForError(String words, Object... arguments) {
    return CommandRun.startWithJson(cluster.getEndpoints(), words, arguments)
        .waitForJson(1)
        .get("error")
        .asText();
  }
}
