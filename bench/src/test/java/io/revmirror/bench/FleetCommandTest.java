package io.revmirror.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetCommandTest {
  @TempDir Path directory;

  @Test
  void runsTwoPhasesOnItsOwnClusterAndEndsItsProcesses() throws IOException {
    Path resultFile = directory.resolve("result.json");

    int exitCode =
        BenchMain.runCommand(
            ("fleet --mirrors 2 --records 2000 --rate 100,200 --read-rate 5000 --seconds 1 --warm-up-seconds 1 --json --output "
                    + resultFile)
                .split(" "));

    JsonNode result = new ObjectMapper().readTree(resultFile.toFile());
    assertThat(exitCode).as(result.toString()).isZero();
    assertThat(result.get("wrong_answers").asInt()).isZero();
    assertThat(result.get("phases"))
        .hasSize(2)
        .allSatisfy(
            phase -> {
              assertThat(phase.get("checked_commits").asInt()).isPositive();
              assertThat(phase.get("checked_reads").asInt()).isPositive();
            });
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
    assertThat(ProcessHandle.current().descendants()).isEmpty();
  }

  @Test
  void refusesInvalidOptionsBeforeStartingAnything() {
    Path clusterDirectory = directory.resolve("cluster");
    assertThat(BenchMain.runCommand("fleet", "--rate", "0", "--dir", clusterDirectory.toString()))
        .isEqualTo(1);
    assertThat(clusterDirectory).doesNotExist();
  }
}
