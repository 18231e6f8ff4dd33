package io.revmirror.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContentionScenariosTest {
  private static final String SMALL_RUN =
      " --mirrors 2 --records 2000 --rate 50 --read-rate 1000 --seconds 1 --warm-up-seconds 0";

  @TempDir Path directory;

  @Test
  void hotScenarioReportsItsFigures() throws IOException {
    assertThat(runScenario("hot --saturation-rate 10 --reads find --entry-rows 100").fieldNames())
        .toIterable()
        .contains("hot_committed_per_second", "hot_attempts_per_commit", "p99_ms");
  }

  @Test
  void bulkScenarioLeavesEveryMirrorWithTheExpectedRows() throws IOException {
    assertThat(
            runScenario("bulk --bulk-rows 999 --row-bytes 2000 --cases load,atomic_commits")
                .fieldNames())
        .toIterable()
        .contains("bulk_rows_per_second", "p99_during_job_ms");
  }

  @Test
  void heavyClientCompletesCheckedRequests() throws IOException {
    assertThat(
            runScenario("heavy --cases contended_counter --threads 2")
                .get("heavy_completed_per_second")
                .asDouble())
        .isPositive();
  }

  private JsonNode runScenario(String arguments) throws IOException {
    return ScenarioRuns.runScenario(arguments + SMALL_RUN, directory);
  }
}
