package io.revmirror.bench.reads;

import com.sun.management.ThreadMXBean;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Compares builds on a busy machine, for journal/read-path.md. Each build runs a mirror in its own
 * class loader, and they take turns on slices of the operations of {@code bench reads}. It prints
 * each build's median CPU time and allocation per call, and its median paired speedup.
 *
 * <p>Arguments: {@code ENDPOINT RECORDS} loads an empty store. {@code ENDPOINT RECORDS
 * OPERATION_REGEX CLASS_PATH...} measures; each class path includes the bench module and its tests.
 */
public final class PairedReads {
  private static final int WARM_UP_SLICE_COUNT = 150;
  private static final int SLICE_COUNT = Integer.getInteger("slices", 101);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private record Sample(double nanos, double bytes) {}

  private record Series(IntConsumer operation, List<Sample> samples) {}

  private PairedReads() {}

  public static void main(String[] arguments) throws Exception {
    int recordCount = Integer.parseInt(arguments[1]);
    if (arguments.length == 2) {
      ReadsCommand.loadStore(arguments[0], new DeviceRows(recordCount, 1));
      return;
    }
    Map<String, List<Series>> seriesByName = new LinkedHashMap<>();
    for (String classPath : List.of(arguments).subList(3, arguments.length)) {
      loadBuild(classPath, arguments[0], recordCount)
          .forEach(
              (name, operation) ->
                  seriesByName
                      .computeIfAbsent((String) name, _ -> new ArrayList<>())
                      .add(new Series((IntConsumer) operation, new ArrayList<>())));
    }
    seriesByName.keySet().removeIf(name -> !name.matches(arguments[2]));
    System.gc();
    for (int slice = 0; slice < WARM_UP_SLICE_COUNT + SLICE_COUNT; slice++) {
      for (Map.Entry<String, List<Series>> entry : seriesByName.entrySet()) {
        for (Series series : slice % 2 == 0 ? entry.getValue() : entry.getValue().reversed()) {
          series.samples.addFirst(measureSlice(series.operation, getCallCount(entry.getKey())));
        }
      }
    }
    seriesByName.forEach(PairedReads::printResults);
    System.exit(0);
  }

  /** Returns operations that take a number of calls, and throw at a wrong answer. */
  public static Map<String, IntConsumer> openOperations(String endpoint, int recordCount) {
    DeviceRows rows = new DeviceRows(recordCount, 1);
    Operations operations = new Operations(Queries.generateQueries(rows, 1));
    Contender.MIRROR.openTarget(rows, endpoint).addOperations(operations);
    Map<String, IntConsumer> result = new LinkedHashMap<>();
    int[] nextQuery = {0};
    for (Operations.Operation operation : operations.toList()) {
      result.put(
          operation.name(),
          callCount -> {
            for (int call = 0; call < callCount; call++) {
              if (!operation.action().test(nextQuery[0]++ % Queries.QUERY_COUNT)) {
                throw new AssertionError("wrong answer of " + operation.name());
              }
            }
          });
    }
    return result;
  }

  private static Map<?, ?> loadBuild(String classPath, String endpoint, int recordCount)
      throws Exception {
    List<URL> urls = new ArrayList<>();
    for (String entry : classPath.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return (Map<?, ?>)
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())
            .loadClass(PairedReads.class.getName())
            .getMethod("openOperations", String.class, int.class)
            .invoke(null, endpoint, recordCount);
  }

  private static int getCallCount(String name) {
    return switch (name) {
      case "transaction_find_10000" -> 2;
      case "scan_100" -> 100;
      default -> name.startsWith("get") ? 2000 : 500;
    };
  }

  private static Sample measureSlice(IntConsumer operation, int callCount) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    operation.accept(callCount);
    return new Sample(
        (double) (THREADS.getCurrentThreadCpuTime() - startNanos) / callCount,
        (double) (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / callCount);
  }

  private static void printResults(String name, List<Series> builds) {
    System.out.printf("%-28s", name);
    List<Sample> baseline = builds.getFirst().samples;
    for (Series build : builds) {
      System.out.printf(
          " | %7.0f ns %7.0f B %4.2fx",
          computeMedian(slice -> build.samples.get(slice).nanos),
          computeMedian(slice -> build.samples.get(slice).bytes),
          computeMedian(slice -> baseline.get(slice).nanos / build.samples.get(slice).nanos));
    }
    System.out.println();
  }

  private static double computeMedian(IntToDoubleFunction sliceValue) {
    return IntStream.range(0, SLICE_COUNT)
        .mapToDouble(sliceValue)
        .sorted()
        .toArray()[SLICE_COUNT / 2];
  }
}
