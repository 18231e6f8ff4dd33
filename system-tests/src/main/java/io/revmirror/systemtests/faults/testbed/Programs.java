package io.revmirror.systemtests.faults.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Runs the standard programs that signal processes and copy directories. */
final class Programs {
  private Programs() {}

  /** Returns the output of {@code command}, and fails unless its exit status is 0. */
  static String runProgram(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output);
    }
    return output;
  }
}
