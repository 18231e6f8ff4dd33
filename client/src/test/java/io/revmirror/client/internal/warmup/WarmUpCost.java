package io.revmirror.client.internal.warmup;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The driver of journal/library-warm-up.md. It runs as many rounds as its argument says, and prints
 * processor times. Start it with {@code -XX:-UseDynamicNumberOfCompilerThreads}.
 */
final class WarmUpCost {
  private WarmUpCost() {}

  static void main(String[] arguments) throws IOException, InterruptedException {
    try (WarmUpLoad load = WarmUpLoad.start()) {
      for (int roundIndex = 0; roundIndex < Integer.parseInt(arguments[0]); roundIndex++) {
        load.runRound(roundIndex);
        Thread.sleep(40);
      }
    }
    long compilationMillis;
    do {
      compilationMillis = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
      Thread.sleep(700);
    } while (ManagementFactory.getCompilationMXBean().getTotalCompilationTime()
        > compilationMillis);

    long compilerNanos = 0;
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        if (Files.readString(thread.resolve("comm")).startsWith("C2")) {
          String statistics = Files.readString(thread.resolve("schedstat"));
          compilerNanos += Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
        }
      }
    }
    System.out.printf(
        "C2 %.1f s, process %s%n",
        compilerNanos / 1e9, ProcessHandle.current().info().totalCpuDuration().orElseThrow());
  }
}
