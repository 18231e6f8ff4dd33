package io.revmirror.bench;

import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.MirrorStatistics;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Prints the start time of one partial mirror, and then the CPU use of each kind of thread in its
 * JVM, for journal/partial-mirrors.md. It needs Linux, and a store under load.
 */
public final class PartialMirrorTable {
  private static final Duration INTERVAL = Duration.ofSeconds(30);

  private PartialMirrorTable() {}

  /**
   * Takes the endpoints, the keyspace or {@code all} for a full mirror, the number of intervals
   * and, optionally, a cache directory.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    MirrorBuilder builder = Mirror.builder().endpoints(arguments[0]);
    if (!arguments[1].equals("all")) {
      builder.keyspaces(arguments[1]);
    }
    if (arguments.length > 3) {
      builder.cacheDirectory(Path.of(arguments[3]));
    }
    try (Mirror mirror = builder.connect()) {
      System.out.printf(
          "serving %d ms after the JVM started: %s%n",
          ManagementFactory.getRuntimeMXBean().getUptime(), mirror.getStatistics());
      System.out.println("CPU ms until then: " + formatUsage(readCpuNanos(), Map.of(), 1e6));
      for (int count = Integer.parseInt(arguments[2]); count > 0; count--) {
        Map<String, Long> initialNanos = readCpuNanos();
        MirrorStatistics initial = mirror.getStatistics();
        Thread.sleep(INTERVAL);
        System.out.printf(
            "%d MB off-heap, %d bytes/s, millicores: %s%n",
            mirror.getStatistics().memoryBytes() / 1_000_000,
            (mirror.getStatistics().streamBytes() - initial.streamBytes()) / INTERVAL.toSeconds(),
            formatUsage(readCpuNanos(), initialNanos, (double) INTERVAL.toNanos() / 1000));
      }
    }
  }

  private static String formatUsage(
      Map<String, Long> cpuNanos, Map<String, Long> initialNanos, double nanosPerUnit) {
    StringBuilder text = new StringBuilder();
    cpuNanos.forEach(
        (name, nanos) -> {
          double usage = (double) (nanos - initialNanos.getOrDefault(name, 0L)) / nanosPerUnit;
          if (usage >= 0.2) {
            text.append("%s %.1f; ".formatted(name, usage));
          }
        });
    return text.toString();
  }

  /** Returns the time of the running threads by their names without digits, and of the process. */
  private static Map<String, Long> readCpuNanos() throws IOException {
    Map<String, Long> nanosByName = new TreeMap<>();
    List<Path> tasks;
    try (Stream<Path> paths = Files.list(Path.of("/proc/self/task"))) {
      tasks = paths.toList();
    }
    for (Path task : tasks) {
      try {
        String name = Files.readString(task.resolve("comm")).replaceAll("#?\\d+$|\\n", "");
        String schedule = Files.readString(task.resolve("schedstat"));
        nanosByName.merge(
            name, Long.parseLong(schedule.substring(0, schedule.indexOf(' '))), Long::sum);
      } catch (NoSuchFileException _) {
        // The thread has ended.
      }
    }
    nanosByName.put(
        "(all)", ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos());
    return nanosByName;
  }
}
