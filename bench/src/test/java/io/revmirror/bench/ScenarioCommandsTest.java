package io.revmirror.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.cli.cluster.ClusterLayout;
import io.revmirror.client.StoreClient;
import io.revmirror.client.View;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs scenarios at a small size, with real worker processes. */
class ScenarioCommandsTest {
  private static final String SMALL_SIZE =
      " --mirrors 1 --records 2000 --read-rate 5000 --warm-up-seconds 0 --json";

  @TempDir Path directory;

  @Test
  void fleetRunsTwoPhasesOnItsOwnClusterAndEndsItsProcesses() throws IOException {
    JsonNode result = runScenario("fleet --rate 50,100 --seconds 2");

    assertThat(result.get("phases"))
        .hasSize(2)
        .allSatisfy(
            phase -> {
              assertThat(phase.get("checked_commits").asInt()).isPositive();
              assertThat(phase.get("checked_reads").asInt()).isPositive();
            });
    assertThat(ProcessHandle.current().descendants()).isEmpty();
  }

  @Test
  void fleetChecksTheAnswersOfPartialMirrors() throws IOException {
    JsonNode result =
        runScenario(
            "fleet --rate 50 --seconds 2 --partial-mirrors 3 --partial-keyspaces 2,1 --partial-read-rate 200 --partial-rate 10");

    assertThat(result.get("partial_mirrors").asInt()).isEqualTo(3);
    assertThat(result.get("partial_reads_per_second").asDouble()).isPositive();
    assertThat(result.get("partial_out_of_scope_reads").asInt()).isPositive();
    assertThat(result.get("partial_committed_per_second").asDouble()).isPositive();
  }

  @Test
  void barrierTimesSuccessfulBarriers() throws IOException {
    JsonNode result = runScenario("barrier --rate 50 --seconds 3 --suspend-mirror");

    assertThat(result.get("barrier_count").asInt())
        .isGreaterThan(result.get("barrier_failures").asInt());
  }

  @Test
  void separateWorkersJoinAndALaterRunReusesTheLoadedStore() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory.resolve("store"), 1)) {
      cluster.waitUntilReady();
      String store = " --rate 50 --endpoints " + cluster.getEndpoints().getFirst();
      String address = "127.0.0.1:" + ClusterLayout.findFreeBasePort();
      CompletableFuture<Integer> workers =
          CompletableFuture.supplyAsync(
              () -> BenchMain.runCommand("worker", "--coordinator", address, "--mirrors", "2"),
              Thread::startVirtualThread);

      JsonNode reload =
          runScenario("reload --mode cold --compact-first --seconds 1 --listen " + address + store);
      JsonNode failover = runScenario("failover --fault external --seconds 3" + store);

      assertThat(workers.get(1, TimeUnit.MINUTES)).isZero();
      assertThat(reload.get("snapshot_bytes").asLong()).isPositive();
      assertThat(failover.get("checked_commits").asLong()).isPositive();
    }
  }

  @Test
  void storeWithOtherDataIsRefusedUnchanged() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory.resolve("store"), 1)) {
      cluster.waitUntilReady();
      try (StoreClient client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect()) {
        long revision = client.put("devices/1".getBytes(UTF_8), "{}".getBytes(UTF_8)).revision();

        assertThat(
                BenchMain.runCommand(
                    "fleet",
                    "--records=100",
                    "--mirrors=1",
                    "--endpoints=" + cluster.getEndpoints().getFirst()))
            .isEqualTo(1);
        assertThat(client.read(View::getRevision).revision()).isEqualTo(revision);
      }
    }
  }

  @Test
  void invalidOptionIsRefusedBeforeAnythingStarts() {
    Path clusterDirectory = directory.resolve("cluster");
    assertThat(BenchMain.runCommand("fleet", "--rate", "0", "--dir", clusterDirectory.toString()))
        .isEqualTo(1);
    assertThat(clusterDirectory).doesNotExist();
  }

  private JsonNode runScenario(String commandLine) throws IOException {
    Path resultFile = directory.resolve("result.json");
    String[] arguments =
        Stream.concat(
                Stream.of((commandLine + SMALL_SIZE).split(" ")),
                Stream.of("--output=" + resultFile))
            .toArray(String[]::new);
    assertThat(BenchMain.runCommand(arguments)).isZero();
    JsonNode result = new ObjectMapper().readTree(resultFile.toFile());
    assertThat(result.fieldNames())
        .toIterable()
        .contains(
            "committed_per_second",
            "p50_ms",
            "p99_ms",
            "p999_ms",
            "propagation_p99_ms",
            "reads_per_second",
            "refused_reads",
            "attempts_per_commit",
            "full_reloads");
    assertThat(result.get("wrong_answers").asInt()).isZero();
    return result;
  }
}
