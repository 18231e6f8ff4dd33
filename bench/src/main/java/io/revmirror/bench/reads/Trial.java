package io.revmirror.bench.reads;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.management.HotSpotDiagnosticMXBean;
import io.revmirror.bench.reads.Operations.Operation;
import io.revmirror.bench.system.Processes;
import io.revmirror.bench.system.ResourceStack;
import io.revmirror.cli.cluster.JavaProcess;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One contender's measurements, in a JVM of their own so that no heap or JIT state is shared. */
record Trial(
    Contender contender,
    int recordCount,
    long seed,
    String endpoint,
    List<Integer> threadCounts,
    long durationNanos) {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int WARM_UP_ROUNDS = 2;

  /** Metrics by name. For each of them, lower is better. */
  record Result(Map<String, Double> metrics, long wrongAnswerCount) {}

  /** Runs the trial that is given as JSON, and prints its result as JSON. */
  public static void main(String[] arguments) throws Exception {
    Result result = MAPPER.readValue(arguments[0], Trial.class).runTrial();
    System.out.println(MAPPER.writeValueAsString(result));
  }

  Result runInChildProcess(List<String> jvmOptions) throws IOException, InterruptedException {
    List<String> arguments = List.of(MAPPER.writeValueAsString(this));
    try (ResourceStack resources = new ResourceStack()) {
      Process process =
          JavaProcess.createBuilder(jvmOptions, Trial.class.getName(), arguments)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      resources.<AutoCloseable>addResource(process::destroyForcibly);
      byte[] output = process.getInputStream().readAllBytes();
      if (process.waitFor() != 0) {
        throw new IOException(
            "the trial of " + contender + " exited with code " + process.exitValue());
      }
      return MAPPER.readValue(output, Result.class);
    }
  }

  private Result runTrial() throws IOException, InterruptedException {
    DeviceRows rows = new DeviceRows(recordCount, seed);
    try (ReadTarget target = contender.openTarget(rows, endpoint)) {
      Map<String, Double> metrics = measureMemory(target, rows.getRowCount());
      Operations operations = new Operations(Queries.generateQueries(rows, seed));
      target.addOperations(operations);
      // Without this the collection shrinks the heap, and regrowing it is timed as page faults.
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .setVMOption("MaxHeapFreeRatio", "100");
      System.gc();
      OperationTimer timer = new OperationTimer();
      // All operations warm up first, so shared call sites are polymorphic, as in an application.
      for (int round = 0; round < WARM_UP_ROUNDS; round++) {
        for (Operation operation : operations.toList()) {
          timer.measureCallNanos(operation, 1, durationNanos / WARM_UP_ROUNDS);
        }
      }
      for (Operation operation : operations.toList()) {
        measureOperation(operation, timer, metrics);
      }
      return new Result(metrics, timer.getWrongAnswerCount());
    }
  }

  private void measureOperation(
      Operation operation, OperationTimer timer, Map<String, Double> metrics)
      throws InterruptedException {
    for (int threadCount : operation.isMultiThreaded() ? threadCounts : List.of(1)) {
      String suffix = threadCount == 1 ? "_ns" : "_" + threadCount + "_threads_ns";
      metrics.put(
          operation.name() + suffix, timer.measureCallNanos(operation, threadCount, durationNanos));
    }
  }

  private static Map<String, Double> measureMemory(ReadTarget target, double rowCount)
      throws IOException {
    System.gc();
    long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    long residentBytes = Processes.readResidentMemory(ProcessHandle.current()).currentBytes();
    Map<String, Double> metrics = new LinkedHashMap<>();
    metrics.put("live_bytes_per_row", (heapBytes + target.getOffHeapBytes()) / rowCount);
    metrics.put("resident_bytes_per_row", residentBytes / rowCount);
    return metrics;
  }
}
