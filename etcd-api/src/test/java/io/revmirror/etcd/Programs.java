package io.revmirror.etcd;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Runs programs from the PATH. A test that needs a missing program is skipped. */
final class Programs {
  private Programs() {}

  static ProcessBuilder createProcess(List<String> command) {
    String program = command.getFirst();
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, program))),
        program + " is not on the PATH");
    return new ProcessBuilder(command).redirectErrorStream(true);
  }

  /** Returns standard output and standard error. */
  static String runProgram(List<String> command, String input) throws IOException {
    Process process = createProcess(command).start();
    try {
      process.outputWriter(UTF_8).append(input).close();
      assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(1));
      return new String(process.getInputStream().readAllBytes(), UTF_8);
    } finally {
      process.destroyForcibly();
    }
  }
}
