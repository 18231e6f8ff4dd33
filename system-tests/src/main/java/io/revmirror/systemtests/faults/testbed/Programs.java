package io.revmirror.systemtests.faults.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;

/** Runs the revmirror command, and the programs that signal processes and copy directories. */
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

  /** Runs the revmirror command in this process, and fails unless its exit status is 0. */
  static void runRevmirror(String... arguments) throws IOException {
    StringWriter output = new StringWriter();
    if (Main.runCommand(new PrintWriter(output), new PrintWriter(output), arguments) != 0) {
      throw new IOException("revmirror " + String.join(" ", arguments) + " failed: " + output);
    }
  }
}
