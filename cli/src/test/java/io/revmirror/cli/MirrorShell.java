package io.revmirror.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.cli.cluster.JavaProcess;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;

/** A {@code shell --mirror --json} process. */
final class MirrorShell implements AutoCloseable {
  private final Process process;

  MirrorShell(List<Endpoint> endpoints, String... options) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of("shell", "--mirror", "--json", CommandRun.formatEndpointsOption(endpoints)));
    arguments.addAll(List.of(options));
    process =
        JavaProcess.createBuilder(List.of(), Main.class.getName(), arguments)
            .redirectError(Redirect.INHERIT)
            .start();
  }

  JsonNode runLine(String line) throws IOException {
    process.outputWriter().append(line + "\n").flush();
    return CommandRun.parseResult(process.inputReader().readLine());
  }

  void sendSignal(String name) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor())
        .isZero();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
