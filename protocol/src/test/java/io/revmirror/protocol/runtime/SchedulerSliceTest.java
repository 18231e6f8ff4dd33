package io.revmirror.protocol.runtime;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SchedulerSliceTest {
  @Test
  void onlyEventLoopsAndLowLatencyWorkersHaveAShortSlice() {
    assumeTrue(
        Version.parse(System.getProperty("os.version").replaceAll("[^0-9.].*", ""))
                .compareTo(Version.parse("6.12"))
            >= 0);
    long defaultNanos = readSliceNanos();
    assumeTrue(defaultNanos > 0, "the kernel does not report time slices");
    try (Environment environment = SystemEnvironment.create(null)) {
      EventLoop loop = environment.createEventLoop("loop");
      WorkerPool worker = environment.createLowLatencyWorker("worker");
      WorkerPool pool = environment.createWorkerPool("started-by-loop", 1);

      assertThat(supplyAsync(this::readSliceNanos, loop).join())
          .isEqualTo(SchedulerSlice.SHORT_SLICE_NANOS);
      assertThat(supplyAsync(this::readSliceNanos, worker).join())
          .isEqualTo(SchedulerSlice.SHORT_SLICE_NANOS);
      assertThat(supplyAsync(() -> supplyAsync(this::readSliceNanos, pool).join(), loop).join())
          .isEqualTo(defaultNanos);
    }
  }

  private long readSliceNanos() {
    try {
      return Files.readAllLines(Path.of("/proc/thread-self/sched")).stream()
          .filter(line -> line.startsWith("se.slice "))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .findFirst()
          .orElse(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
