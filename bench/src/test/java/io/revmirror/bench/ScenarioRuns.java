package io.revmirror.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;

/** Runs benchmark scenarios for tests. */
final class ScenarioRuns {
  private ScenarioRuns() {}

  /** Returns the scenario's result, after asserting that it succeeded without a wrong answer. */
  static JsonNode runScenario(String arguments, Path outputDirectory) throws IOException {
    Path resultFile = outputDirectory.resolve("result.json");
    int exitCode = BenchMain.runCommand((arguments + " --json --output " + resultFile).split(" "));

    JsonNode result = new ObjectMapper().readTree(resultFile.toFile());
    assertThat(exitCode).as(result.toString()).isZero();
    assertThat(result.get("wrong_answers").asInt()).isZero();
    return result;
  }
}
