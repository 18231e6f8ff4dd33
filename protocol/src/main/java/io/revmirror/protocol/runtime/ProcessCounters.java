package io.revmirror.protocol.runtime;

import io.revmirror.protocol.trace.ProcessActivity;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.management.CompilationMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the {@link ProcessActivity} of this JVM. */
final class ProcessCounters {
  private static final int RUSAGE_SELF = 0;
  private static final int RUSAGE_LONG_COUNT = 18;
  private static final int MINOR_FAULTS_INDEX = 8;
  private static final int MAJOR_FAULTS_INDEX = 9;

  /** ZGC and Shenandoah report their concurrent work in a separate bean, as cycles. */
  private static final List<GarbageCollectorMXBean> PAUSING_COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toList();

  private static final @Nullable CompilationMXBean COMPILER =
      ManagementFactory.getCompilationMXBean();

  /** Null on Windows. */
  private static final @Nullable MethodHandle GETRUSAGE =
      Linker.nativeLinker()
          .defaultLookup()
          .find("getrusage")
          .map(
              symbol ->
                  Linker.nativeLinker()
                      .downcallHandle(
                          symbol,
                          FunctionDescriptor.of(
                              ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS)))
          .orElse(null);

  private ProcessCounters() {}

  static ProcessActivity readActivity() {
    long pauseMillis = 0;
    for (GarbageCollectorMXBean collector : PAUSING_COLLECTORS) {
      pauseMillis += collector.getCollectionTime();
    }
    return new ProcessActivity(
        pauseMillis, COMPILER == null ? 0 : COMPILER.getTotalCompilationTime(), countPageFaults());
  }

  private static long countPageFaults() {
    if (GETRUSAGE == null) {
      return 0;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(ValueLayout.JAVA_LONG, RUSAGE_LONG_COUNT);
      // It fails only for invalid arguments.
      int _ = (int) GETRUSAGE.invokeExact(RUSAGE_SELF, usage);
      return usage.getAtIndex(ValueLayout.JAVA_LONG, MINOR_FAULTS_INDEX)
          + usage.getAtIndex(ValueLayout.JAVA_LONG, MAJOR_FAULTS_INDEX);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call getrusage", e);
    }
  }
}
