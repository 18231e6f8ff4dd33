package io.revmirror.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the text of the Helm templates. {@code deploy/test/check-chart} renders and runs them. */
class ChartTemplatesTest {
  private static final Path TEMPLATE_DIRECTORY = Path.of("../deploy/chart/templates");

  @Test
  void numericNamespaceStaysAString() throws IOException {
    try (Stream<Path> templates = Files.list(TEMPLATE_DIRECTORY)) {
      assertThat(templates)
          .isNotEmpty()
          .allSatisfy(
              template ->
                  assertThat(template).content().doesNotContain(": {{ .Release.Namespace }}"));
    }
  }

  @Test
  void javaOptionsAreNotInTheEnvironmentOfCommands() {
    assertThat(TEMPLATE_DIRECTORY.resolve("statefulset.yaml"))
        .content()
        .contains(".Values.javaOptions")
        .doesNotContainPattern("name: \\w*JAVA");
  }

  @Test
  void podItselfPacesRolloutsAndDrains() {
    assertThat(TEMPLATE_DIRECTORY.resolve("statefulset.yaml"))
        .content()
        .contains("/readyz?min-ready-seconds={{ int .Values.minReadySeconds }}")
        .containsSubsequence("preStop:", "revmirror safe-to-stop");
  }

  /** Helm stores each resource that is not a hook, and a rollback creates it again. */
  @Test
  void rollbackToTheFirstRevisionDoesNotRunInit() throws IOException {
    String template = Files.readString(TEMPLATE_DIRECTORY.resolve("init-job.yaml"));

    ExpectedFailure.assertFails(
        "helm.sh/hook", () -> assertThat(template).contains("helm.sh/hook"));
  }
}
