package io.revmirror.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.cli.cluster.JavaProcess;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends only SIGTERM, because the processes of a background job ignore SIGINT. */
class SignalTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Table<String> ROWS = Table.ofStrings("");
  private static EmbeddedCluster cluster;
  private static StoreClient client;
  private final List<Process> processes = new ArrayList<>();

  @BeforeAll
  static void startStore(@TempDir Path directory) throws IOException {
    cluster = EmbeddedCluster.start(directory, 1);
    client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect();
    for (int index = 0; index < 100; index++) {
      client.put(ROWS, "large/" + index, "x".repeat(20_000));
    }
  }

  @AfterAll
  static void stopStore() {
    client.close();
    cluster.close();
  }

  @AfterEach
  void killProcesses() {
    processes.forEach(Process::destroyForcibly);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ready --timeout 600", "watch"})
  void commandThatWaitsForANodePrintsOneError(String words) throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      listener.setSoTimeout((int) TIMEOUT.toMillis());
      Process process = startProcess(words + " --endpoints=127.0.0.1:" + listener.getLocalPort());
      try (Socket _ = listener.accept()) {
        assertThat(terminateProcess(process)).isOne();
        assertThat(readResult(process).get("error").asText()).isEqualTo("CLOSED");
      }
    }
  }

  @Test
  void interruptedImportPrintsItsResumeLine() throws Exception {
    Process process = startCommand("import -");
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              process
                  .outputWriter()
                  .append("{\"key\":\"imported\",\"value\":1}\n".repeat(1000))
                  .flush();
              return client.read(view -> view.get(ROWS, "imported")).value().isPresent();
            });

    assertThat(terminateProcess(process)).isOne();
    assertThat(readResult(process).get("message").asText()).contains("--from-line");
  }

  @Test
  void shellPrintsOnlyTheResultsOfItsLines() throws Exception {
    Process process = startCommand("shell");
    process.outputWriter().append("put a 1\n").flush();
    assertThat(process.inputReader().readLine()).contains("transaction_id");

    assertThat(terminateProcess(process)).isOne();
    assertThat(process.inputReader().lines()).isEmpty();
    assertThat(process.errorReader().lines()).anyMatch(line -> line.startsWith("CLOSED: "));
  }

  @Test
  void readEndsAlthoughNobodyReadsItsOutput() throws Exception {
    Process process = startCommand("scan large/");
    assertThat(process.inputReader().read()).isEqualTo('{');

    assertThat(terminateProcess(process)).isOne();
  }

  private Process startCommand(String words) throws IOException {
    return startProcess(words + " " + CommandRun.formatEndpointsOption(cluster.getEndpoints()));
  }

  private Process startProcess(String words) throws IOException {
    List<String> arguments = List.of((words + " --json").split(" "));
    processes.add(
        JavaProcess.createBuilder(List.of("-Xmx256m"), Main.class.getName(), arguments).start());
    return processes.getLast();
  }

  /** Unlike {@link Process#destroy}, it keeps the pipes open. Returns the exit code. */
  private static int terminateProcess(Process process) throws InterruptedException {
    process.toHandle().destroy();
    assertThat(process.waitFor(TIMEOUT)).isTrue();
    return process.exitValue();
  }

  private static JsonNode readResult(Process process) {
    return CommandRun.parseResult(process.inputReader().lines().collect(joining("\n")));
  }
}
