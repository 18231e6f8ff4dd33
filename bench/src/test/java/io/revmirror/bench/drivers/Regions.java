package io.revmirror.bench.drivers;

import io.revmirror.client.Mirror;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.RevmirrorException;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Run by measure-regions. */
final class Regions {
  static final int WARM_UP_SECONDS = 40;

  static final int MEASURED_SECONDS = 20;

  final List<Process> children = new CopyOnWriteArrayList<>();

  record Region(
      int roundTripMillis,
      AtomicLong receivedBytes,
      List<String> endpoints,
      List<Mirror> mirrors) {}

  void main(String[] arguments) throws Exception {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> children.forEach(Process::destroyForcibly)));
    String command = arguments[1] + "/bin/revmirror";
    int basePort = Integer.parseInt(arguments[2]);
    String mode = arguments[3];
    String homeEndpoints =
        IntStream.range(0, 5)
            .mapToObj(index -> "127.0.0.1:" + (basePort + index))
            .collect(Collectors.joining(","));
    List<Region> regions = new ArrayList<>();
    List<Process> replicas = new ArrayList<>();
    for (int roundTripMillis : mode.equals("none") ? List.<Integer>of() : List.of(70, 150)) {
      Region region =
          new Region(roundTripMillis, new AtomicLong(), new ArrayList<>(), new ArrayList<>());
      regions.add(region);
      int nodeId = 5 + regions.size();
      int port = basePort + nodeId - 1;
      List<String> server =
          new ArrayList<>(
              List.of(
                  command,
                  "server",
                  "--node-id=" + nodeId,
                  "--members=" + nodeId + "=127.0.0.1:" + port));
      server.add("--data-dir=" + arguments[0] + "/replica-" + nodeId);
      for (int index = 0; index < 5; index++) {
        region
            .endpoints()
            .add(
                openProxy(
                    basePort + index, roundTripMillis, new AtomicLong(), region.receivedBytes()));
        server.add("--members=" + (index + 1) + "=" + region.endpoints().getLast());
      }
      if (!mode.equals("direct")) {
        replicas.add(
            startChild(new ProcessBuilder(server).redirectOutput(ProcessBuilder.Redirect.DISCARD)));
        String proxy = openProxy(port, roundTripMillis, region.receivedBytes(), new AtomicLong());
        startChild(
                new ProcessBuilder(
                    command,
                    "--endpoints",
                    homeEndpoints,
                    "member",
                    "add",
                    "" + nodeId,
                    proxy,
                    "--replica"))
            .waitFor();
        region.endpoints().add("127.0.0.1:" + port);
      }
    }

    List<String> bench =
        new ArrayList<>(List.of(command, "bench", "fleet", "--endpoints", homeEndpoints));
    bench.addAll(
        List.of("--warm-up-seconds", "" + WARM_UP_SECONDS, "--seconds", "" + MEASURED_SECONDS));
    bench.addAll(Arrays.asList(arguments).subList(5, arguments.length));
    Process fleet = startChild(new ProcessBuilder(bench).redirectErrorStream(true));
    BufferedReader output = fleet.inputReader();
    while (!output.readLine().contains("starting the mirrors")) {}
    for (Region region : regions) {
      for (int index = 0; index < Integer.parseInt(arguments[4]); index++) {
        region
            .mirrors()
            .add(
                Mirror.builder()
                    .endpoints(String.join(",", region.endpoints()))
                    .revisionFloor(new RevisionFloor())
                    .start());
      }
    }
    Thread.sleep(Duration.ofSeconds(WARM_UP_SECONDS));
    observeRegions("healthy", regions, MEASURED_SECONDS / 2);
    boolean isPaused = mode.equals("paused");
    for (Process replica : isPaused ? replicas : List.<Process>of()) {
      new ProcessBuilder("kill", "-STOP", "" + replica.pid()).start().waitFor();
    }
    observeRegions(isPaused ? "paused" : "healthy", regions, MEASURED_SECONDS / 2);
    output
        .lines()
        .filter(line -> line.contains("p99_ms") && line.contains("rate"))
        .limit(1)
        .forEach(IO::println);
    System.exit(0);
  }

  Process startChild(ProcessBuilder builder) throws IOException {
    if (!builder.redirectErrorStream()) {
      builder.redirectError(ProcessBuilder.Redirect.DISCARD);
    }
    children.add(builder.start());
    return children.getLast();
  }

  void observeRegions(String phase, List<Region> regions, int seconds) throws InterruptedException {
    long[] refusalCounts = new long[regions.size()];
    long[] maxStalenessMillis = new long[regions.size()];
    regions.forEach(region -> region.receivedBytes().set(0));
    for (long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
        System.nanoTime() < endNanos;
        Thread.sleep(10)) {
      for (int index = 0; index < regions.size(); index++) {
        for (Mirror mirror : regions.get(index).mirrors()) {
          maxStalenessMillis[index] =
              Math.max(maxStalenessMillis[index], mirror.getStatistics().staleness().toMillis());
          try {
            mirror.read(view -> view.get(new byte[] {1}));
          } catch (RevmirrorException _) {
            refusalCounts[index]++;
          }
        }
      }
    }
    for (int index = 0; index < regions.size(); index++) {
      Region region = regions.get(index);
      IO.println(
          "%s, %d ms: received_mb_per_second %.2f refused_reads %d max_staleness_ms %d sources %s"
              .formatted(
                  phase,
                  region.roundTripMillis(),
                  region.receivedBytes().get() / 1e6 / seconds,
                  refusalCounts[index],
                  maxStalenessMillis[index],
                  region.mirrors().stream()
                      .map(mirror -> mirror.getStatistics().sourceNodeId())
                      .distinct()
                      .sorted()
                      .toList()));
    }
  }

  /**
   * Returns the endpoint of a proxy that also delays a connection by the round trips of TCP and
   * TLS.
   */
  String openProxy(
      int targetPort, int roundTripMillis, AtomicLong forwardedBytes, AtomicLong returnedBytes)
      throws IOException {
    ServerSocket listener = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
    startThread(
        () -> {
          while (true) {
            Socket client = listener.accept();
            startThread(
                () -> {
                  try (client) {
                    Thread.sleep(2L * roundTripMillis);
                    Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                    startThread(
                        () -> forwardBytes(server, client, roundTripMillis / 2, returnedBytes));
                    return forwardBytes(client, server, roundTripMillis / 2, forwardedBytes);
                  }
                });
          }
        });
    return "127.0.0.1:" + listener.getLocalPort();
  }

  Void forwardBytes(Socket input, Socket output, int delayMillis, AtomicLong byteCount)
      throws IOException {
    output.setTcpNoDelay(true);
    byte[] buffer = new byte[64 << 10];
    try (output;
        ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor()) {
      for (int length; (length = input.getInputStream().read(buffer)) >= 0; ) {
        byte[] bytes = Arrays.copyOf(buffer, length);
        byteCount.addAndGet(length);
        var _ =
            writer.schedule(
                () -> {
                  output.getOutputStream().write(bytes);
                  return null;
                },
                delayMillis,
                TimeUnit.MILLISECONDS);
      }
    }
    return null;
  }

  void startThread(Callable<Void> task) {
    Thread.ofPlatform().daemon().start(new FutureTask<>(task));
  }
}
