package io.revmirror.bench.worker;

import io.revmirror.bench.system.Processes;
import io.revmirror.bench.system.Tasks;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Divides the CPU time of this process between the harness and the product. Thread-safe. */
public final class CpuMeter {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final LongAdder readNanos = new LongAdder();
  private final LongAdder commitCallNanos = new LongAdder();

  /** Returns the CPU time of the calling thread; it is constant on a virtual thread. */
  public static long getThreadCpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  /** Attributes CPU time of a load thread to the product's reads. */
  public void addReadNanos(long cpuNanos) {
    readNanos.add(cpuNanos);
  }

  void addCommitCallSince(long initialCpuNanos) {
    commitCallNanos.add(getThreadCpuNanos() - initialCpuNanos);
  }

  /** Blocks until {@code phase} ends. */
  CpuUsage measureUsage(Phase phase) throws InterruptedException {
    // The first call loads classes, which deoptimizes code, so it precedes the warm-up.
    var _ = Processes.getCpuNanos(ProcessHandle.current());
    phase.sleepUntil(phase.warmUpNanos());
    readNanos.reset();
    commitCallNanos.reset();
    long initialTotalNanos = Processes.getCpuNanos(ProcessHandle.current());
    Map<Long, Long> initialNanosByThreadId = new HashMap<>();
    for (long threadId : THREADS.getAllThreadIds()) {
      initialNanosByThreadId.put(threadId, THREADS.getThreadCpuTime(threadId));
    }
    phase.sleepUntil(phase.durationNanos());
    long productNanos = readNanos.sum() + commitCallNanos.sum();
    long harnessNanos = -productNanos;
    for (ThreadInfo thread : THREADS.getThreadInfo(THREADS.getAllThreadIds())) {
      if (thread == null) {
        continue;
      }
      long threadId = thread.getThreadId();
      long nanos =
          Math.max(
              0,
              THREADS.getThreadCpuTime(threadId)
                  - initialNanosByThreadId.getOrDefault(threadId, 0L));
      if (thread.getThreadName().startsWith(Tasks.THREAD_NAME_PREFIX)) {
        harnessNanos += nanos;
      } else {
        productNanos += nanos;
      }
    }
    return new CpuUsage(
        Processes.getCpuNanos(ProcessHandle.current()) - initialTotalNanos,
        harnessNanos,
        readNanos.sum(),
        productNanos);
  }
}
