package io.revmirror.cli.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.cli.CommandRun;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.protocol.Endpoint;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchCommandTest {
  @Test
  void commandsUseTheClusterOfMostEndpointsOrTheExpectedOne(@TempDir Path directory)
      throws IOException {
    try (EmbeddedCluster production = EmbeddedCluster.start(directory.resolve("production"), 3);
        EmbeddedCluster staging = EmbeddedCluster.start(directory.resolve("staging"), 1)) {
      production.waitUntilReady();
      staging.waitUntilReady();
      CommandRun.start(production.getEndpoints(), "put", "permission", "revoked").waitForOutput();
      CommandRun.start(staging.getEndpoints(), "put", "permission", "granted").waitForOutput();
      List<Endpoint> endpoints = new ArrayList<>(staging.getEndpoints());
      endpoints.addAll(production.getEndpoints());
      String stagingOption =
          " --expected-cluster-id=" + staging.getNode(1).getStatus().join().clusterId();
      for (String command : List.of("watch --after=1 --limit=1", "get permission")) {
        assertThat(CommandRun.start(endpoints, (Object[]) command.split(" ")).waitForOutput())
            .contains("revoked");
        assertThat(
                CommandRun.start(endpoints, (Object[]) (command + stagingOption).split(" "))
                    .waitForOutput())
            .contains("granted");
      }
      for (String command : List.of("watch", "status")) {
        assertThat(CommandRun.start(endpoints.subList(0, 2), command).waitForError())
            .contains("CLUSTER_MISMATCH");
        assertThat(
                CommandRun.start(
                        production.getEndpoints(), (Object[]) (command + stagingOption).split(" "))
                    .waitForError())
            .contains("CLUSTER_MISMATCH");
      }
    }
  }

  @Test
  void marksTheLastChangeOfEachCommitUnderThePrefix(@TempDir Path directory) throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1);
        StoreClient client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect()) {
      Table<String> table = Table.ofStrings("");
      for (String keys : List.of("a b/1 b/2 c", "a c", "b/3")) {
        client.write(
            transaction ->
                List.of(keys.split(" ")).forEach(key -> transaction.put(table, key, "x")));
      }

      assertThat(
              CommandRun.start(
                      cluster.getEndpoints(), "watch", "b/", "--after=1", "--limit=3", "--json")
                  .waitForOutput()
                  .lines())
          .map(line -> line.endsWith(",\"last_in_commit\":true}"))
          .containsExactly(false, true, true);
      assertThat(
              CommandRun.start(
                      cluster.getEndpoints(), "watch", "b/", "--after=1", "--limit=3", "--commits")
                  .waitForOutput()
                  .lines())
          .map(line -> line.replaceFirst("^(\\d+)\tcommit\t\\1:.*", "$1\tcommit"))
          .containsExactly(
              "2\tput\tb/1\tx", "2\tput\tb/2\tx", "2\tcommit", "4\tput\tb/3\tx", "4\tcommit");
    }
  }

  @Test
  void printsEachChangeOnceAcrossARestartOfEveryNode(@TempDir Path directory) throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3);
        StoreClient client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect()) {
      CommandRun watch =
          CommandRun.start(cluster.getEndpoints(), "watch", "a/", "--limit=6", "--json");
      await().atMost(60, SECONDS).until(() -> watch.errorOutput().toString().contains("watching"));
      Table<String> table = Table.ofStrings("");
      List<String> expectedLines = new ArrayList<>();

      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        cluster.stopNode(nodeId);
        long putRevision = client.put(table, "a/1", "x").revision();
        client.put(table, "b/1", "not watched");
        long deleteRevision = client.delete(table, "a/1").revision();
        expectedLines.add(
            ("{'revision':%1$d,'op':'put','key':'a/1','value':'x',"
                    + "'mod_revision':%1$d,'create_revision':%1$d,'version':1}")
                .formatted(putRevision));
        expectedLines.add("{'revision':%d,'op':'delete','key':'a/1'}".formatted(deleteRevision));
        cluster.startNode(nodeId);
        cluster.waitUntilReady();
      }

      String originPattern =
          ",'time':'[-0-9T:.]{23}Z','identity':'loopback','reason':null,'position':'[-:0-9a-f]+','last_in_commit':true";
      assertThat(watch.waitForOutput().replace('"', '\'').lines())
          .allSatisfy(line -> assertThat(line).containsPattern(originPattern))
          .map(line -> line.replaceFirst(originPattern, ""))
          .containsExactlyElementsOf(expectedLines);
      assertThat(
              CommandRun.start(cluster.getEndpoints(), "watch", "--after=2", "--limit=2")
                  .waitForOutput())
          .isEqualTo("3\tput\tb/1\tnot watched\n4\tdelete\ta/1\n");
      assertThat(CommandRun.start(cluster.getEndpoints(), "watch", "--after=99").waitForError())
          .contains("FUTURE_REVISION");
    }
  }

  @Test
  void revisionZeroIsRefusedInsteadOfSkippingTheEarlierCommits(@TempDir Path directory)
      throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1)) {
      CommandRun watch = CommandRun.startWithJson(cluster.getEndpoints(), "watch --after=0");
      await()
          .atMost(60, SECONDS)
          .until(() -> watch.exitCode().isDone() || !watch.errorOutput().toString().isEmpty());

      assertThat(watch.errorOutput().toString()).doesNotContain("watching after");
      assertThat(watch.waitForJson(2).get("message").asText()).contains("at least 1", "'0'");
    }
  }
}
