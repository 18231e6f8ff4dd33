package io.revmirror.bench.drivers;

import io.revmirror.client.Mirror;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Run by measure-idle-fleet. */
final class IdleFleet {
  static final Table<String> ROWS = Table.ofStrings("rows/");

  static final int WARM_UP_SECONDS = Integer.getInteger("warmUpSeconds", 25);
  static final int MEASURED_SECONDS = 10;

  void main(String[] arguments) throws Exception {
    int basePort = Integer.parseInt(arguments[1]);
    int mirrorCount = Integer.parseInt(arguments[2]);
    String endpoints =
        IntStream.range(0, 5)
            .mapToObj(index -> "127.0.0.1:" + (basePort + index))
            .collect(Collectors.joining(","));
    List<ProcessHandle> nodes = new ArrayList<>();
    for (int id = 1; id <= 5; id++) {
      String pid = Files.readString(Path.of(arguments[0], "node-" + id, "pid")).trim();
      nodes.add(ProcessHandle.of(Long.parseLong(pid)).orElseThrow());
    }
    StoreClient writer = StoreClient.builder().endpoints(endpoints).connect();
    writer.write(txn -> txn.put(ROWS, "a", "1"));
    Mirror.builder().endpoints(endpoints).connect().close();
    long[] before = measureMemory();
    long startNanos = System.nanoTime();
    List<Mirror> mirrors =
        IntStream.range(0, mirrorCount)
            .mapToObj(_ -> Mirror.builder().endpoints(endpoints).start())
            .toList();
    while (countRefusals(mirrors) > 0) {
      Thread.sleep(100);
    }
    IO.println("start_seconds %.1f".formatted((System.nanoTime() - startNanos) / 1e9));
    Thread.sleep(Duration.ofSeconds(WARM_UP_SECONDS));

    long mirrorCpuNanos = -sumCpuNanos(List.of(ProcessHandle.current()));
    long nodeCpuNanos = -sumCpuNanos(nodes);
    Thread.sleep(Duration.ofSeconds(MEASURED_SECONDS));
    mirrorCpuNanos += sumCpuNanos(List.of(ProcessHandle.current()));
    nodeCpuNanos += sumCpuNanos(nodes);
    IO.println(
        "mirror_cores %.2f node_cores %.2f"
            .formatted(
                mirrorCpuNanos / 1e9 / MEASURED_SECONDS, nodeCpuNanos / 1e9 / MEASURED_SECONDS));
    long[] after = measureMemory();
    String[] names = {"threads", "descriptors", "heap_kib", "resident_kib"};
    for (int index = 0; index < names.length; index++) {
      IO.println(
          "%s_per_mirror %.2f"
              .formatted(names[index], (after[index] - before[index]) / (double) mirrorCount));
    }
    printMedian(
        "barrier",
        () -> writer.waitForPropagation(writer.write(txn -> txn.put(ROWS, "a", "2")).revision()));
    try (AdminClient admin = AdminClient.create(Endpoint.parseList(endpoints), null)) {
      printMedian("status", () -> admin.getStatus().join());
      long pid = nodes.get(admin.getStatus().join().findLeader().orElseThrow().id() - 1).pid();
      ProcessHandle.of(pid).orElseThrow().destroyForcibly();
    }
    long killNanos = System.nanoTime();
    Thread.ofPlatform()
        .start(
            () -> {
              writer.write(txn -> txn.put(ROWS, "a", "3"));
              IO.println(
                  "first_commit_after_leader_loss_ms "
                      + (System.nanoTime() - killNanos) / 1_000_000);
            });
    long refusalCount = 0;
    long maxStalenessMillis = 0;
    while (System.nanoTime() - killNanos < 5e9) {
      refusalCount += countRefusals(mirrors);
      for (Mirror mirror : mirrors) {
        maxStalenessMillis =
            Math.max(maxStalenessMillis, mirror.getStatistics().staleness().toMillis());
      }
      Thread.sleep(20);
    }
    IO.println("refused_reads %d max_staleness_ms %d".formatted(refusalCount, maxStalenessMillis));
    mirrorCpuNanos = -sumCpuNanos(List.of(ProcessHandle.current()));
    Thread.sleep(Duration.ofSeconds(5));
    mirrorCpuNanos += sumCpuNanos(List.of(ProcessHandle.current()));
    IO.println("mirror_cores_with_a_stopped_node %.2f".formatted(mirrorCpuNanos / 5e9));
    Runtime.getRuntime().halt(0);
  }

  long countRefusals(List<Mirror> mirrors) {
    long count = 0;
    for (Mirror mirror : mirrors) {
      try {
        mirror.read(view -> view.get(ROWS, "a"));
      } catch (RevmirrorException _) {
        count++;
      }
    }
    return count;
  }

  void printMedian(String name, Runnable operation) {
    long[] nanos = new long[41];
    for (int index = 0; index < nanos.length; index++) {
      nanos[index] = -System.nanoTime();
      operation.run();
      nanos[index] += System.nanoTime();
    }
    Arrays.sort(nanos);
    IO.println("%s_p50_ms %.1f max %.1f".formatted(name, nanos[20] / 1e6, nanos[40] / 1e6));
  }

  long sumCpuNanos(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  long[] measureMemory() throws IOException {
    System.gc();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return new long[] {
        ManagementFactory.getThreadMXBean().getThreadCount(),
        descriptors.count(),
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 10,
        Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", -1)[1]) * 4
      };
    }
  }
}
