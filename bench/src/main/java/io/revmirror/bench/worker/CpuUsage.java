package io.revmirror.bench.worker;

/**
 * The CPU time of a worker process in the measured part of a phase.
 *
 * @param harnessNanos the load threads outside calls of the product: wake-ups, inputs and the echo
 * @param readNanos the load threads inside read calls
 * @param productNanos the load threads inside read and commit calls, and all other Java threads
 */
public record CpuUsage(long totalNanos, long harnessNanos, long readNanos, long productNanos) {
  /** Returns the rest, which is the JVM's compiler and collector threads. */
  public long getJvmNanos() {
    return Math.max(0, totalNanos - harnessNanos - productNanos);
  }
}
