package io.revmirror.systemtests.faults.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.systemtests.faults.history.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LogErrorsTest {
  @Test
  void reportsFirstErrorOfEachLog(@TempDir Path directory) throws IOException {
    String error = "[client-1] ERROR Futures - A client callback failed";
    String taskFailure = "[core-1] WARN AbstractEventExecutor - A task raised an exception.";
    String warning = "[core-1] WARN LogRecovery - This node must recover from the other nodes";
    Files.write(directory.resolve("writer.log"), List.of(warning, error, error));
    Files.write(directory.resolve("node-1.log"), List.of(taskFailure));
    Files.write(directory.resolve("node-2.log"), List.of(warning));

    assertThat(LogErrors.findDefects(directory))
        .containsExactlyInAnyOrder(
            new Event.Defect("writer.log", error), new Event.Defect("node-1.log", taskFailure));
  }
}
