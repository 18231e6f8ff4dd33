package io.revmirror.cli.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.revmirror.client.Mirror;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.server.StoreNode;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoringServerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String MARKUP = "<img src=x onerror=document.body.remove()>";
  private static final String ESCAPED_MARKUP = MARKUP.replace("<", "&lt;").replace(">", "&gt;");

  @TempDir Path directory;
  @AutoClose private final Environment environment = SystemEnvironment.create(null);
  private EmbeddedCluster cluster;
  private MonitoringServer server;
  private Mirror mirror;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory, 1);
    server = startServer(cluster.getNode(1));
    mirror =
        Mirror.builder().endpoints(cluster.getEndpoints()).clientName("mirror" + MARKUP).connect();
  }

  @AfterEach
  void stopCluster() {
    mirror.close();
    server.close();
    cluster.close();
  }

  @Test
  void exportsCommitOutcomesAndEveryMetricThatAnAlertUses() throws IOException {
    mirror.createIndex(IndexSpec.of("by_owner", "devices/", IndexField.ofJson("/owner")));
    commitAfterConflict("key");
    mirror.createKeyspace("k");
    mirror.waitForKeyspace("k", TIMEOUT);

    String metrics = getPath(server, "/metrics");
    assertThat(metrics)
        .contains(
            "\nrevmirror_commit_latency_seconds_count 4\n",
            "\nrevmirror_keyspace_rows{keyspace=\"k\"} 1.0\n",
            "\nrevmirror_keyspace_ready{keyspace=\"k\"} 1.0\n",
            "\nrevmirror_commit_failures_total{code=\"CONFLICT\"} 1.0\n",
            "\nrevmirror_is_leader 1.0\n",
            "\nrevmirror_rows 1.0\n");
    String alertRules = Files.readString(Path.of("src/main/dist/conf/prometheus-alerts.yml"));
    assertThat(Pattern.compile("revmirror_\\w+").matcher(alertRules).results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name.group() + "[ {]"));
  }

  @Test
  void nodeThatHasNotJoinedIsHealthyButNotReady() throws IOException {
    assertThat(getPath(server, "/readyz")).startsWith("HTTP/1.1 200");
    StoreNode newNode = cluster.startNode(2);
    try (MonitoringServer newServer = startServer(newNode)) {
      assertThat(getPath(newServer, "/healthz")).startsWith("HTTP/1.1 200");
      // The routes have their own copy of the service's future, which may complete after the
      // test's.
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> !getPath(newServer, "/readyz").endsWith("starting\n"));
      assertThat(getPath(newServer, "/readyz"))
          .startsWith("HTTP/1.1 503")
          .contains("revmirror member add");
    }
  }

  @Test
  void learnerThatHasCaughtUpIsNotReady() throws IOException {
    StoreNode learner = cluster.startNode(2);
    try (AdminClient memberAdmin = AdminClient.create(cluster.getEndpoints().subList(0, 1), null)) {
      memberAdmin
          .addMember(new Member(2, cluster.getEndpoints().get(1), false), Duration.ofMinutes(1))
          .join();
    }
    await().atMost(Duration.ofMinutes(1)).until(learner::isReady);

    HttpReply reply =
        new MonitoringRoutes(learner, null, null).handleRequest("/readyz", null).join();
    assertThat(reply.status().code()).isEqualTo(503);
  }

  @Test
  void probeWithoutACertificateGetsNoCause() throws IOException {
    StoreNode newNode = cluster.startNode(2);
    newNode.getService().join();
    HttpReply reply =
        new MonitoringRoutes(newNode, null, null).handleRequest("/readyz", null).join();
    assertThat(reply.status().code()).isEqualTo(503);
    assertThat(reply.body().strip()).isEqualTo("not ready");
  }

  @Test
  void nodeWhoseDiskRefusesWritesIsHealthyButNotReady() throws IOException {
    MonitoringRoutes routes = new MonitoringRoutes(cluster.getNode(1), null, null);
    // The probe can neither open nor delete a directory that has an entry.
    Path blocker = Files.createDirectories(cluster.getDataDirectory(1).resolve("sync-probe/entry"));
    await()
        .atMost(TIMEOUT)
        .until(() -> routes.handleRequest("/readyz", null).join().status().code() == 503);
    assertThat(getPath(server, "/readyz")).startsWith("HTTP/1.1 503").contains("a test write");
    assertThat(getPath(server, "/healthz")).startsWith("HTTP/1.1 200");

    Files.delete(blocker);
    await().atMost(TIMEOUT).until(() -> getPath(server, "/readyz").startsWith("HTTP/1.1 200"));
  }

  @Test
  void minReadySecondsDelaysReadiness() throws IOException {
    assertThat(getPath(server, "/readyz?min-ready-seconds=3600")).startsWith("HTTP/1.1 503");
    assertThat(getPath(server, "/readyz?min-ready-seconds=-1")).startsWith("HTTP/1.1 400");
    await()
        .atMost(TIMEOUT)
        .until(() -> getPath(server, "/readyz?min-ready-seconds=1").startsWith("HTTP/1.1 200"));
  }

  @Test
  void idleConnectionsDoNotFailTheLivenessProbe() throws IOException {
    List<Socket> idleSockets = new ArrayList<>();
    try {
      while (idleSockets.size() < 300) {
        idleSockets.add(new Socket(InetAddress.ofLiteral("127.0.0.1"), server.getPort()));
      }
      assertThat(getPath(server, "/healthz")).startsWith("HTTP/1.1 200");
    } finally {
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
  }

  @Test
  void refusesOtherRequests() throws IOException {
    assertThat(getPath(server, "/../status.js")).startsWith("HTTP/1.1 404");
    assertThat(getPath(server, "/" + "x".repeat(4200))).startsWith("HTTP/1.1 400");
    assertThat(sendRequest(server, "POST /metrics HTTP/1.1")).startsWith("HTTP/1.1 405");
    assertThat(sendRequest(server, "GET /status.json HTTP/1.1\r\nHost: 127.0.0.1.example.com"))
        .startsWith("HTTP/1.1 403");
    assertThatThrownBy(
            () ->
                MonitoringServer.start(
                    new Endpoint("0.0.0.0", 0), cluster.getNode(1), List.of(), environment))
        .hasMessageContaining("requires TLS");
  }

  @Test
  void statusPageShowsTheClusterAfterMostConfiguredNodesHaveLeft() throws IOException {
    List<Endpoint> configuredEndpoints = new ArrayList<>(cluster.getEndpoints());
    try (EmbeddedCluster departed = EmbeddedCluster.start(directory.resolve("departed"), 2)) {
      configuredEndpoints.addAll(departed.getEndpoints());
    }

    try (MonitoringServer survivor =
        MonitoringServer.start(
            new Endpoint("127.0.0.1", 0), cluster.getNode(1), configuredEndpoints, environment)) {
      assertThat(getPath(survivor, "/status.json")).contains("\"leader_id\":1");
    }
  }

  @Test
  void browserShowsMarkupAsText() throws IOException {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(path -> Files.isExecutable(Path.of(path, "chromium"))),
        "chromium is not on the PATH");
    commitAfterConflict("devices/" + MARKUP);
    mirror.createIndex(IndexSpec.of("by_owner", "devices/", IndexField.ofJson("/owner")));
    assertThatThrownBy(() -> mirror.waitForIndex("by_owner", TIMEOUT)).hasMessageContaining(MARKUP);

    String document = renderPage();

    assertThat(document)
        .doesNotContain("<img")
        .contains(
            "<td>leader</td>",
            "<td>mirror" + ESCAPED_MARKUP + "</td>",
            "<td>FAILED</td>",
            "<td>devices/" + ESCAPED_MARKUP + "</td>")
        .containsPattern("<polyline[^>]* points=\"[\\d.]+,[\\d.]+ [\\d.]+,");
  }

  /** Commits {@code key} twice, the second time after one conflict. */
  private void commitAfterConflict(String key) {
    byte[] rawKey = Keys.fromString(key);
    mirror.write(
        transaction -> {
          if (transaction.get(rawKey).isEmpty()) {
            CompletableFuture.runAsync(() -> mirror.put(rawKey, Keys.fromString("first"))).join();
          }
          transaction.put(rawKey, Keys.fromString("second"));
        });
  }

  private String renderPage() throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + directory.resolve("browser"),
                "--virtual-time-budget=5000",
                "--dump-dom",
                "http://127.0.0.1:" + server.getPort()));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox"); // Chromium does not start as root otherwise.
    }
    Path documentFile = directory.resolve("page.html");
    Process browser =
        new ProcessBuilder(command)
            .redirectOutput(documentFile.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(browser.onExit()).succeedsWithin(TIMEOUT);
    } finally {
      browser.destroyForcibly();
    }
    return Files.readString(documentFile);
  }

  private MonitoringServer startServer(StoreNode node) throws IOException {
    return MonitoringServer.start(
        new Endpoint("127.0.0.1", 0), node, cluster.getEndpoints(), environment);
  }

  private static String getPath(MonitoringServer target, String path) throws IOException {
    return sendRequest(target, "GET " + path + " HTTP/1.1\r\nHost: localhost");
  }

  private static String sendRequest(MonitoringServer target, String requestHead)
      throws IOException {
    try (Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), target.getPort())) {
      socket.getOutputStream().write((requestHead + "\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
