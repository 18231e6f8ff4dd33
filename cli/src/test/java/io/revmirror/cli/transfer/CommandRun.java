package io.revmirror.cli.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.cli.Main;
import io.revmirror.protocol.Endpoint;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One command line, run in the background against a cluster. */
record CommandRun(
    StringWriter output, StringWriter errorOutput, CompletableFuture<Integer> exitCode) {
  static CommandRun start(EmbeddedCluster cluster, Object... arguments) {
    String endpoints =
        String.join(",", cluster.getEndpoints().stream().map(Endpoint::toString).toList());
    String[] words =
        Stream.concat(Stream.of(arguments), Stream.of("--endpoints", endpoints))
            .map(Object::toString)
            .toArray(String[]::new);
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    return new CommandRun(
        output,
        errorOutput,
        CompletableFuture.supplyAsync(
            () ->
                Main.runCommand(
                    new PrintWriter(output, true), new PrintWriter(errorOutput, true), words),
            Thread.ofPlatform().daemon()::start));
  }

  /** Waits for success and returns standard output. */
  String waitForOutput() {
    assertThat(waitForExit()).as("exit code with error output %s", errorOutput).isZero();
    return output.toString();
  }

  /** Waits for a failure and returns standard error. */
  String waitForError() {
    assertThat(waitForExit()).isEqualTo(1);
    return errorOutput.toString();
  }

  private int waitForExit() {
    return exitCode.orTimeout(120, SECONDS).join();
  }
}
