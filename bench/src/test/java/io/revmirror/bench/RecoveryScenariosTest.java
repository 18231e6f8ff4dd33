package io.revmirror.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryScenariosTest {
  private static final String SMALL_RUN =
      " --mirrors 1 --records 2000 --rate 50 --read-rate 1000 --seconds 6 --warm-up-seconds 0";

  @ParameterizedTest
  @CsvSource({
    "failover, longest_commit_gap_ms",
    "degraded --on leader, during_p99_ms",
    "reload --mode cold, all_serving_seconds"
  })
  void reportsItsFigureWithoutAWrongAnswer(
      String arguments, String fieldName, @TempDir Path directory) throws IOException {
    JsonNode result = ScenarioRuns.runScenario(arguments + SMALL_RUN, directory);

    assertThat(result.get(fieldName).asDouble()).isPositive();
  }

  @Test
  void deployRestartsEachMirrorOfAGroupAndKeepsItsHistory(@TempDir Path directory)
      throws IOException {
    JsonNode result = ScenarioRuns.runScenario("deploy" + SMALL_RUN, directory);

    assertThat(result.get("restarts").asInt()).isEqualTo(1);
    assertThat(result.get("mean_restart_seconds").asDouble()).isPositive();
    assertThat(result.get("snapshot_bytes").asLong()).isZero();
    assertThat(result.get("checked_commits").asLong()).isPositive();
  }
}
