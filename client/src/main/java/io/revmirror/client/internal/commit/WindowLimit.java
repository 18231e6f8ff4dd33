package io.revmirror.client.internal.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.commit.CommitWindow;

/**
 * How much of its capacity a {@link SendWindow} uses: the least that keeps the store busy. Any more
 * only queues between a body and its commit, which ages reads and lengthens every turn on a hot
 * key. See journal/burst-admission.md. Not thread-safe.
 *
 * <p>Each saved call moves the limit by up to its own size, so the limit at most doubles or halves
 * in one latency. It moves toward the point at which calls take a <em>queueing budget</em> longer
 * than the <em>base latency</em>, which is their mean without a queue. Two rules keep that from
 * starving a client or feeding on itself:
 *
 * <ul>
 *   <li>Latency lowers the limit only to a <em>floor</em>, a fixed part of the capacity.
 *   <li>The base latency rises quickly only at that floor, where the client's own queue is not the
 *       cause.
 * </ul>
 */
final class WindowLimit {
  /** Several batches at the store's peak rate, and well below the interval of a busy key. */
  private static final long MIN_QUEUEING_BUDGET_NANOS = MILLISECONDS.toNanos(8);

  /** The time constant of the base latency. A minimum would count all jitter as queueing. */
  private static final long BASE_SMOOTHING_NANOS = SECONDS.toNanos(1);

  /** The same for a rise above the floor. It outlasts a burst, and ends any underestimate. */
  private static final long BASE_DRIFT_NANOS = SECONDS.toNanos(30);

  /** The leader's total is sized for clients whose fastest call takes at most this long. */
  private static final long NEARBY_LATENCY_NANOS = MILLISECONDS.toNanos(10);

  private static final int MEAN_SMOOTHING_CALLS = 16;
  private static final double MAX_DECREASE_PER_CALL = 0.5;

  private final long initialSize;
  private final int floorDivisor;
  private final long maxCapacity;
  private long share;

  /** The client's distance. It never rises, so that a queue cannot enlarge the capacity. */
  private long minLatencyNanos;

  private double size;
  private long peakUsedSize;
  private long meanLatencyNanos;
  private long baseLatencyNanos;
  private long lastSampleNanos;

  /**
   * Creates a limit that has {@code initialSize} after an idle period, and whose floor is {@code
   * getCapacity() / floorDivisor}.
   */
  WindowLimit(long maxCapacity, long initialSize, int floorDivisor) {
    this.maxCapacity = maxCapacity;
    share = maxCapacity;
    this.initialSize = initialSize;
    this.floorDivisor = floorDivisor;
    size = (double) initialSize;
  }

  /** Returns the share, enlarged so that a distant client gets the rate of a nearby one. */
  long getCapacity() {
    return Math.min(maxCapacity, share * Math.max(1, minLatencyNanos / NEARBY_LATENCY_NANOS));
  }

  long getSize() {
    return Math.min(getCapacity(), Math.round(size));
  }

  /** A larger share, such as that of a new leader, does not raise the limit by itself. */
  void setShare(long newShare) {
    share = newShare;
    size = Math.min(size, (double) Math.max(initialSize, getCapacity()));
  }

  void recordUsedSize(long usedSize) {
    peakUsedSize = Math.max(peakUsedSize, usedSize);
  }

  /**
   * Records a call of {@code callSize} that was visible {@code latencyNanos} after it was sent.
   * Unless the client {@code hasQueue}, it is not overloaded, and the limit does not fall.
   */
  void recordSavedCall(long callSize, long latencyNanos, boolean hasQueue, long nowNanos) {
    minLatencyNanos = minLatencyNanos == 0 ? latencyNanos : Math.min(minLatencyNanos, latencyNanos);
    long capacity = getCapacity();
    double floor = Math.max(1, (double) capacity / floorDivisor);
    updateBaseLatency(latencyNanos, /* isAtFloor= */ size <= floor + callSize, nowNanos);
    double budgetNanos = MIN_QUEUEING_BUDGET_NANOS + baseLatencyNanos / 2.0;
    double step =
        Math.clamp(1 - (latencyNanos - baseLatencyNanos) / budgetNanos, -MAX_DECREASE_PER_CALL, 1);
    double minSize = Math.max(Math.min(floor, size + callSize), hasQueue ? 0 : size);
    size = Math.min((double) capacity, Math.max(minSize, size + step * callSize));
  }

  /**
   * Records a call that took much of its timeout. So slow a system may not complete even the floor
   * within the timeout, and would work only on calls that expire.
   */
  void recordLateCall() {
    size = Math.min(size, CommitWindow.MIN_SIZE);
  }

  /** Gives up what was not needed since the previous call, so that a burst finds a small limit. */
  void shrinkToUsage(long usedSize) {
    size = Math.min(size, (double) Math.max(initialSize, 2 * peakUsedSize));
    peakUsedSize = usedSize;
  }

  private void updateBaseLatency(long latencyNanos, boolean isAtFloor, long nowNanos) {
    if (baseLatencyNanos == 0) {
      baseLatencyNanos = latencyNanos;
      meanLatencyNanos = latencyNanos;
    }
    meanLatencyNanos += (latencyNanos - meanLatencyNanos) / MEAN_SMOOTHING_CALLS;
    long smoothingNanos =
        isAtFloor || meanLatencyNanos < baseLatencyNanos ? BASE_SMOOTHING_NANOS : BASE_DRIFT_NANOS;
    double weight = Math.min(1, (double) (nowNanos - lastSampleNanos) / smoothingNanos);
    baseLatencyNanos += (long) (weight * (double) (meanLatencyNanos - baseLatencyNanos));
    lastSampleNanos = nowNanos;
  }
}
