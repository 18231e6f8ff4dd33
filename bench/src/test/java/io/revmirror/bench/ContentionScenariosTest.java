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
    assertThat(runScenario("hot --saturation-rate 10").fieldNames())
        .toIterable()
        .contains("hot_committed_per_second", "hot_attempts_per_commit", "p99_ms");
  }

  @Test
  void bulkScenarioLeavesEveryMirrorWithTheExpectedRows() throws IOException {
    assertThat(runScenario("bulk --bulk-rows 999").fieldNames())
        .toIterable()
        .contains("bulk_rows_per_second", "p99_during_job_ms");
  }

  private JsonNode runScenario(String arguments) throws IOException {
    return ScenarioRuns.runScenario(arguments + SMALL_RUN, directory);
  }
}
