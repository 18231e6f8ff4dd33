package io.revmirror.engine.benchmark;

import com.sun.management.ThreadMXBean;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares builds of the engine, which take turns on the same input in one thread. It prints the
 * median CPU time a row, the median of the paired speed-ups over the first build, and the heap
 * bytes allocated a row. See journal/batch-editor.md.
 *
 * <p>Arguments: {@code ROW_COUNT WORKLOAD,... CLASSES_OR_JAR...}. A workload is {@code get}, {@code
 * lookup}, {@code count} or {@code
 * KIND:ROWS_PER_COMMIT:COMMITS_PER_BATCH:BATCHES_PER_PUBLICATION[:cold]}.
 */
public final class ApplyBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int SLICE_COUNT = Integer.getInteger("slices", 31);
  private static final int WARM_UP_ROUNDS = 20;
  private static final int SLICE_ROWS = 5000;
  private static final int COLD_SLICE_ROWS = 600;
  private static final int BACKFILL_SLICE_ROWS = 80_000;

  private final List<BiFunction<String, List<byte[]>, LongSupplier>> drivers = new ArrayList<>();

  /** Writing it evicts a core's private caches, as a burst of reads does. */
  private final long[] evictionBuffer = new long[1 << 19];

  private final ApplyWorkloads workloads;

  private record Slice(String operation, List<List<byte[]>> inputs, int rowCount, boolean isCold) {}

  private record Cost(double micros, double heapBytes) {}

  private ApplyBenchmark(int rowCount) {
    workloads = new ApplyWorkloads(rowCount);
  }

  public static void main(String[] arguments) throws Exception {
    int rowCount = Integer.parseInt(arguments[0]);
    List<String> workloadNames = List.of(arguments[1].split(","));
    ApplyBenchmark benchmark = new ApplyBenchmark(rowCount);
    for (String location : Arrays.copyOfRange(arguments, 2, arguments.length)) {
      benchmark.drivers.add(loadDriver(location));
    }
    benchmark.loadRows(rowCount);
    System.out.printf("%-20s", "bytes a row");
    for (var driver : benchmark.drivers) {
      System.out.printf(
          " | %23.1f", driver.apply("memory", List.of()).getAsLong() / (double) rowCount);
    }
    System.out.println();
    for (int round = 0; round < WARM_UP_ROUNDS; round++) {
      workloadNames.forEach(name -> benchmark.measureSlice(name.replace(":cold", ""), 0));
      Thread.sleep(150); // For the JIT compiler.
    }
    workloadNames.forEach(benchmark::printWorkload);
  }

  private void loadRows(int rowCount) {
    for (int count = 0; count < rowCount; count += SLICE_ROWS) {
      Slice slice = createSlice(new String[] {"load", "1000", "1", "1"});
      drivers.parallelStream()
          .forEach(
              driver ->
                  slice.inputs.forEach(
                      input -> {
                        long _ = driver.apply(slice.operation, input).getAsLong();
                      }));
    }
  }

  private void printWorkload(String name) {
    List<Cost[]> slices =
        IntStream.range(0, SLICE_COUNT).mapToObj(index -> measureSlice(name, index)).toList();
    System.out.printf("%-20s", name);
    for (int index : IntStream.range(0, drivers.size()).toArray()) {
      System.out.printf(
          " | %5.2f us %5.2fx %5.0f B",
          getMedian(slices.stream().map(costs -> costs[index].micros)),
          getMedian(slices.stream().map(costs -> costs[0].micros / costs[index].micros)),
          getMedian(slices.stream().map(costs -> costs[index].heapBytes)));
    }
    System.out.println();
  }

  private Cost[] measureSlice(String name, int firstDriverIndex) {
    Slice slice = createSlice(name.split(":"));
    Cost[] costs = new Cost[drivers.size()];
    Set<Long> checksums = new HashSet<>();
    for (int turn = 0; turn < costs.length; turn++) {
      int index = (firstDriverIndex + turn) % costs.length;
      long cpuNanos = 0;
      long heapBytes = 0;
      long checksum = 0;
      for (List<byte[]> input : slice.inputs) {
        for (int offset = 0; slice.isCold && offset < evictionBuffer.length; offset += 8) {
          evictionBuffer[offset]++;
        }
        LongSupplier work = drivers.get(index).apply(slice.operation, input);
        heapBytes -= THREADS.getCurrentThreadAllocatedBytes();
        cpuNanos -= THREADS.getCurrentThreadCpuTime();
        checksum += work.getAsLong();
        cpuNanos += THREADS.getCurrentThreadCpuTime();
        heapBytes += THREADS.getCurrentThreadAllocatedBytes();
      }
      costs[index] = new Cost(cpuNanos / 1e3 / slice.rowCount, (double) heapBytes / slice.rowCount);
      checksums.add(checksum);
    }
    if (checksums.size() != 1) {
      throw new IllegalStateException("the builds have different results in workload " + name);
    }
    return costs;
  }

  private Slice createSlice(String[] fields) {
    if (fields.length == 1) {
      Stream<byte[]> keys =
          Stream.generate(
              fields[0].equals("get") ? workloads::chooseKey : workloads::chooseIndexKey);
      return new Slice(fields[0], List.of(keys.limit(SLICE_ROWS).toList()), SLICE_ROWS, false);
    }
    var kind = ApplyWorkloads.Kind.valueOf(fields[0].toUpperCase(Locale.ROOT));
    int commitRowCount = Integer.parseInt(fields[1]);
    int commitCount = Integer.parseInt(fields[2]);
    int batchCount = Integer.parseInt(fields[3]);
    boolean isCold = fields.length > 4;
    int groupRowCount = commitRowCount * commitCount * batchCount;
    List<List<byte[]>> groups = new ArrayList<>();
    int warmRowCount = kind == ApplyWorkloads.Kind.BACKFILL ? BACKFILL_SLICE_ROWS : SLICE_ROWS;
    while (groups.size() * groupRowCount < (isCold ? COLD_SLICE_ROWS : warmRowCount)) {
      groups.add(
          Stream.generate(() -> workloads.createBatch(kind, commitCount, commitRowCount))
              .limit(batchCount)
              .toList());
    }
    return new Slice("apply", groups, groups.size() * groupRowCount, isCold);
  }

  private static double getMedian(Stream<Double> values) {
    return values.sorted().toList().get(SLICE_COUNT / 2);
  }

  @SuppressWarnings("unchecked")
  private static BiFunction<String, List<byte[]>, LongSupplier> loadDriver(String location)
      throws Exception {
    List<URL> urls = new ArrayList<>(List.of(Path.of(location).toRealPath().toUri().toURL()));
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    ClassLoader loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    return (BiFunction<String, List<byte[]>, LongSupplier>)
        loader.loadClass(EngineDriver.class.getName()).getConstructor().newInstance();
  }
}
