package io.revmirror.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.revmirror.cli.cluster.ClusterLayout;
import io.revmirror.cli.cluster.JavaProcess;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.history.ContinuousBackup;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.protocol.Endpoint;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
  private final List<LocalCluster> stores = new ArrayList<>();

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
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    stores.forEach(LocalCluster::destroy);
  }

  @Test
  void commandThatWaitsForANodePrintsOneError() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      listener.setSoTimeout((int) TIMEOUT.toMillis());
      Process process =
          startProcess("ready --timeout 600 --endpoints=127.0.0.1:" + listener.getLocalPort());
      try (Socket _ = listener.accept()) {
        assertThat(terminateProcess(process)).isOne();
        assertThat(readResult(process).get("error").asText()).isEqualTo("CLOSED");
      }
    }
  }

  @Test
  void watchThatWaitsForAChangePrintsOneError() throws Exception {
    Process process = startCommand("watch unchanged/");
    assertThat(process.errorReader().lines().anyMatch(line -> line.startsWith("watching after")))
        .isTrue();

    assertThat(terminateProcess(process)).isOne();
    assertThat(readResult(process))
        .map(value -> value.asText())
        .containsExactly("CLOSED", "the command was interrupted");
  }

  @Test
  void interruptedImportPrintsItsResumeLine() throws Exception {
    Process process = startCommand("import - --duplicate-keys last");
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

  @ParameterizedTest
  @ValueSource(strings = {"export", "backup"})
  void commandSucceedsOnceItsFileExists(String command, @TempDir Path directory) throws Exception {
    // The command lists the directory between the file's creation and its result.
    for (int index = 0; index < 10_000; index++) {
      Files.createFile(directory.resolve("other-" + index));
    }
    Path file = directory.resolve("output");
    Process process = startCommand(command + " " + file);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> Files.exists(file) || !process.isAlive());

    int exitCode = terminateProcess(process);
    JsonNode result = readResult(process);
    assertThat(exitCode).as("exit code of %s", result).isZero();
    assertThat(result.get("revision").asLong()).isPositive();
    assertThat(file).isNotEmptyFile();
  }

  @Test
  void interruptedRestoreDeletesItsTemporarySnapshot(@TempDir Path directory) throws Exception {
    Path archive = directory.resolve("archive");
    ContinuousBackup.start(cluster.getEndpoints(), null, null, archive, BackupSchedule.DEFAULT)
        .close();
    Process process =
        startJvm(
            "restore %s --json --node-id=1 --members=1=127.0.0.1:7400 --data-dir=%s --marker-dir=%s"
                .formatted(archive, directory.resolve("data"), directory.resolve("markers")),
            "-Djava.io.tmpdir=" + directory);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .untilAsserted(
            () ->
                assertThat(directory)
                    .satisfiesAnyOf(
                        path ->
                            assertThat(path).isDirectoryContaining("glob:**/revmirror-restore-*"),
                        path -> assertThat(path.resolve("data/restored")).exists()));

    terminateProcess(process);
    assertThat(directory).isDirectoryNotContaining("glob:**/revmirror-restore-*");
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

  @Test
  void serverExitsAlthoughItsStorageIsBlocked(@TempDir Path directory) throws Exception {
    LocalCluster store = createStore(directory);
    createNamedPipe(store.getDataDirectory(1).resolve(DataDirectory.HARD_STATE_FILE));
    Process process = startServer(store);

    assertThat(terminateProcess(process)).isOne();
    assertThat(process.errorReader().lines())
        .anyMatch(line -> line.contains("did not stop within"));
  }

  @Test
  @Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void serverThatReadsItsOptionsStopsNormally(@TempDir Path directory) throws Exception {
    Path configFile = directory.resolve("revmirror.toml");
    createNamedPipe(configFile);
    Process process = startJvm("server --config=" + configFile);

    // Opening the pipe blocks until the server has opened it.
    try (var _ = Files.newOutputStream(configFile)) {
      assertThat(terminateProcess(process)).isZero();
    }
  }

  @Test
  void stoppedServerWritesItsFlightRecording(@TempDir Path directory) throws Exception {
    LocalCluster store = createStore(directory);
    // An exit that aborts the recorder's shutdown hook may still leave one complete recording.
    List<Long> sizes = new ArrayList<>();
    while (sizes.size() < 20 && !sizes.contains(0L)) {
      Path recording = directory.resolve(sizes.size() + ".jfr");
      Process process =
          startServer(
              store,
              "-Djava.io.tmpdir=" + directory,
              "-XX:StartFlightRecording=filename=" + recording);
      store.waitUntilReady();
      terminateProcess(process);
      sizes.add(Files.size(recording));
    }

    assertThat(sizes).doesNotContain(0L);
  }

  @Test
  void blockedShutdownHookDoesNotPreventTheExit() throws Exception {
    Process process =
        startMainClass(
            BlockedHookMain.class,
            "watch unchanged/ --json " + CommandRun.formatEndpointsOption(cluster.getEndpoints()));
    assertThat(process.errorReader().lines().anyMatch(line -> line.startsWith("watching after")))
        .isTrue();

    assertThat(terminateProcess(process)).isOne();
    assertThat(readResult(process).get("error").asText()).isEqualTo("CLOSED");
    assertThat(process.errorReader().lines()).contains("hook started");
  }

  /** Runs a command in a JVM with a shutdown hook that never returns. */
  static final class BlockedHookMain {
    private BlockedHookMain() {}

    public static void main(String[] arguments) {
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    System.err.println("hook started");
                    new CompletableFuture<Void>().join();
                  }));
      Main.main(arguments);
    }
  }

  @Test
  void demoThatFormatsItsNodesRemovesItsDirectory(@TempDir Path directory) throws Exception {
    Process process = startJvm("demo", "-Djava.io.tmpdir=" + directory);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .untilAsserted(
            () -> assertThat(directory).isDirectoryContaining("glob:**/revmirror-demo*"));

    assertThat(terminateProcess(process)).isOne();
    assertThat(directory).isDirectoryNotContaining("glob:**/revmirror-demo*");
  }

  @Test
  void demoReportsTheSignalThatAlsoEndsItsNodes() throws Exception {
    Process process = startJvm("demo");
    await().atMost(TIMEOUT).until(() -> process.children().count() == 5);
    List<ProcessHandle> nodes = process.children().toList();

    process.toHandle().destroy();
    // Shorter than the grace period, which the demo must not use.
    process.waitFor(Duration.ofSeconds(2));
    nodes.forEach(ProcessHandle::destroy);

    assertThat(terminateProcess(process)).isOne();
    assertThat(
            process
                .errorReader()
                .lines()
                .filter(line -> line.matches("[A-Z_]+: .*") && !line.startsWith("WARNING")))
        .singleElement()
        .asString()
        .startsWith("CLOSED: ");
  }

  private LocalCluster createStore(Path directory) throws IOException {
    stores.add(LocalCluster.create(directory.resolve("store"), 1));
    return stores.getLast();
  }

  /** Starts the node of {@code store} and waits until its HTTP port is open. */
  private Process startServer(LocalCluster store, String... javaOptions) throws IOException {
    Endpoint endpoint = store.getEndpoints().getFirst();
    Process process =
        startJvm(
            "server --node-id=1 --members=1=%s --data-dir=%s --marker-dir=%s"
                .formatted(endpoint, store.getDataDirectory(1), store.getMarkerDirectory()),
            javaOptions);
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () ->
                new Socket(
                        InetAddress.getLoopbackAddress(),
                        endpoint.port() + ClusterLayout.HTTP_PORT_OFFSET)
                    .close());
    return process;
  }

  private static void createNamedPipe(Path path) throws Exception {
    Files.deleteIfExists(path);
    assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor()).isZero();
  }

  private Process startCommand(String words) throws IOException {
    return startProcess(words + " " + CommandRun.formatEndpointsOption(cluster.getEndpoints()));
  }

  private Process startProcess(String words) throws IOException {
    return startJvm(words + " --json");
  }

  private Process startJvm(String words, String... javaOptions) throws IOException {
    return startMainClass(Main.class, words, javaOptions);
  }

  private Process startMainClass(Class<?> mainClass, String words, String... javaOptions)
      throws IOException {
    List<String> options = new ArrayList<>(List.of(javaOptions));
    options.add("-Xmx256m");
    List<String> arguments = List.of(words.split(" "));
    processes.add(JavaProcess.createBuilder(options, mainClass.getName(), arguments).start());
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
