package io.revmirror.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.cli.command.Json;
import io.revmirror.protocol.Endpoint;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One command line, run in the background of this JVM. */
public record CommandRun(
    StringWriter output, StringWriter errorOutput, CompletableFuture<Integer> exitCode) {
  public static CommandRun start(List<Endpoint> endpoints, Object... arguments) {
    String[] words =
        Stream.concat(Stream.of(arguments), Stream.of(formatEndpointsOption(endpoints)))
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

  /** Runs the space-separated {@code words} with {@code --json}, followed by {@code arguments}. */
  public static CommandRun startWithJson(
      List<Endpoint> endpoints, String words, Object... arguments) {
    return start(
        endpoints,
        Stream.concat(Stream.of((words + " --json").split(" ")), Stream.of(arguments)).toArray());
  }

  public static String formatEndpointsOption(List<Endpoint> endpoints) {
    return endpoints.stream().map(Endpoint::toString).collect(joining(",", "--endpoints=", ""));
  }

  static JsonNode parseResult(String text) {
    assertThat(text).hasLineCount(1);
    try {
      return Json.MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new AssertionError("the output is not one JSON object: " + text, e);
    }
  }

  /** Waits for success and returns standard output. */
  public String waitForOutput() {
    waitForExit(0);
    return output.toString();
  }

  /** Waits for a failure and returns standard error. */
  public String waitForError() {
    waitForExit(1);
    return errorOutput.toString();
  }

  public JsonNode waitForJson(int expectedExitCode) {
    waitForExit(expectedExitCode);
    return parseResult(output.toString());
  }

  private void waitForExit(int expectedExitCode) {
    assertThat(exitCode.orTimeout(300, SECONDS).join())
        .as("exit code with output %s%s", output, errorOutput)
        .isEqualTo(expectedExitCode);
  }
}
