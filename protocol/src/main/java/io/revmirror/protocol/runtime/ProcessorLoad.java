package io.revmirror.protocol.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.DoubleSupplier;

/** Decides, with hysteresis, whether the machine or container has processors to spare. */
final class ProcessorLoad {
  private static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final double LOW_LOAD = 0.45;
  private static final double HIGH_LOAD = 0.65;

  private final DoubleSupplier loadSupplier;
  private long sampleNanos;
  private boolean hasSpareProcessors;

  /** {@code loadSupplier} returns the busy share of all processors since its previous call. */
  ProcessorLoad(DoubleSupplier loadSupplier, long nowNanos) {
    this.loadSupplier = loadSupplier;
    sampleNanos = nowNanos - SAMPLE_INTERVAL_NANOS;
  }

  static ProcessorLoad ofThisMachine() {
    return new ProcessorLoad(
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())::getCpuLoad,
        System.nanoTime());
  }

  boolean hasSpareProcessors(long nowNanos) {
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
      sampleNanos = nowNanos;
      hasSpareProcessors = loadSupplier.getAsDouble() < (hasSpareProcessors ? HIGH_LOAD : LOW_LOAD);
    }
    return hasSpareProcessors;
  }
}
