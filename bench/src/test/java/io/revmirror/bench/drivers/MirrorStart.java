package io.revmirror.bench.drivers;

import io.revmirror.client.Mirror;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Prints the time from the launch of a JVM until its mirror serves, and the resident memory some
 * seconds later. It runs with any release. See journal/value-compression.md.
 *
 * <pre>MirrorStart ENDPOINT CACHE_DIRECTORY SECONDS</pre>
 */
public final class MirrorStart {
  private MirrorStart() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (Mirror mirror =
        Mirror.builder().endpoints(arguments[0]).cacheDirectory(Path.of(arguments[1])).connect()) {
      long launchMillis = System.currentTimeMillis();
      Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
      launchMillis -= ManagementFactory.getRuntimeMXBean().getStartTime();
      Thread.sleep(Duration.ofSeconds(Long.parseLong(arguments[2])));
      System.out.printf(
          "serving after %d ms and %d CPU ms; %d MB downloaded, %d MB reserved, %s%n",
          launchMillis,
          cpuTime.toMillis(),
          mirror.getStatistics().snapshotBytes() / 1_000_000,
          mirror.getStatistics().memoryBytes() / 1_000_000,
          Files.readAllLines(Path.of("/proc/self/status")).stream()
              .filter(line -> line.startsWith("VmRSS"))
              .findFirst()
              .orElseThrow());
    }
  }
}
