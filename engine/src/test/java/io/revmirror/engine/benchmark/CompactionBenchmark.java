package io.revmirror.engine.benchmark;

import io.revmirror.engine.Engine;
import io.revmirror.engine.MemoryUsage;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.benchmark.ApplyWorkloads.Kind;
import io.revmirror.engine.store.OffHeapEngine;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads the number of rows in the argument, deletes a random 90%, and reclaims until no work
 * remains. For each phase it prints the memory and the writer's CPU time for one call. See
 * journal/memory-compaction.md.
 */
public final class CompactionBenchmark {
  private static final int COMMIT_ROWS = 20;

  private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final List<Long> callNanos = new ArrayList<>();

  private CompactionBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    int rowCount = Integer.parseInt(arguments[0]);
    ApplyWorkloads workloads = new ApplyWorkloads(rowCount);
    CompactionBenchmark benchmark = new CompactionBenchmark();
    benchmark.applyRows(workloads, Kind.LOAD, rowCount);
    benchmark.applyRows(workloads, Kind.DELETE, rowCount / 10 * 9);
    benchmark.reclaimAll();
  }

  private void applyRows(ApplyWorkloads workloads, Kind kind, int rowCount) throws IOException {
    for (int count = 0; count < rowCount; count += COMMIT_ROWS) {
      ChangeBatch batch = ChangeBatch.decode(workloads.createBatch(kind, 1, COMMIT_ROWS));
      long startNanos = getCpuNanos();
      engine.apply(batch);
      engine.publish();
      callNanos.add(getCpuNanos() - startNanos);
    }
    printPhase(kind.name());
  }

  private void reclaimAll() throws IOException {
    for (boolean hasWork = true; hasWork; ) {
      long startNanos = getCpuNanos();
      hasWork = engine.reclaimMemory();
      callNanos.add(getCpuNanos() - startNanos);
    }
    printPhase("IDLE");
  }

  private void printPhase(String name) throws IOException {
    MemoryUsage usage = engine.getMemoryUsage();
    callNanos.sort(null);
    System.out.printf(
        "%s: %d calls, %d ms, p50 %d us, p99 %d us, p99.9 %d us; allocated %d MiB, reserved %d MiB; %s%n",
        name,
        callNanos.size(),
        callNanos.stream().mapToLong(Long::longValue).sum() / 1_000_000,
        getQuantileMicros(0.5),
        getQuantileMicros(0.99),
        getQuantileMicros(0.999),
        usage.allocatedBytes() >> 20,
        usage.reservedBytes() >> 20,
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("VmRSS"))
            .findAny()
            .orElseThrow());
    callNanos.clear();
  }

  private long getQuantileMicros(double quantile) {
    return callNanos.get((int) (quantile * callNanos.size())) / 1000;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
