package io.revmirror.protocol.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * A token bucket for snapshot chunks and history, whose rate is the highest that builds no queue in
 * front of commits. Like LEDBAT, it yields to queueing delay, which TCP ignores. Thread-safe.
 *
 * <p>When a {@link QueueMonitor} reports more than 1 ms and half a chunk's transfer time, the
 * sender pauses until the queue has drained, and continues at a lower rate. A lower rate tolerates
 * more delay, so competing senders converge and foreign delay starves none. The rate grows slowly
 * after a decrease, and then faster. See journal/delay-measurement.md.
 */
public final class BandwidthBudget {
  /** The unused budget that carries over, so that timer delays do not reduce the rate. */
  private static final long MAX_BURST_NANOS = MILLISECONDS.toNanos(1);

  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(500);
  private static final long MIN_TARGET_NANOS = MILLISECONDS.toNanos(1);

  /** A decrease removes this fraction, and the fraction of DRAIN_NANOS that the queue takes. */
  private static final double MIN_DECREASE = 0.1;

  private static final double DRAIN_NANOS = 50e6;

  // The relative growth in a second, right after a decrease and from a second later.
  private static final double MIN_GROWTH = 0.5;
  private static final double MAX_GROWTH = 4;

  private final LongSupplier nanoClock;
  private final double initialBytesPerSecond;
  private final double maxBytesPerSecond;
  private double bytesPerSecond;
  private int peakChunkBytes;
  private long nextSendNanos;
  private long pauseEndNanos;
  private boolean hasDelayedSender;

  public BandwidthBudget(
      LongSupplier nanoClock, long initialBytesPerSecond, long maxBytesPerSecond) {
    this.nanoClock = nanoClock;
    this.maxBytesPerSecond = (double) maxBytesPerSecond;
    this.initialBytesPerSecond = (double) Math.min(initialBytesPerSecond, maxBytesPerSecond);
    bytesPerSecond = this.initialBytesPerSecond;
    nextSendNanos = nanoClock.getAsLong() - IDLE_TIMEOUT_NANOS;
    pauseEndNanos = nextSendNanos;
  }

  synchronized void recordQueueDelay(long delayNanos) {
    long nowNanos = nanoClock.getAsLong();
    if (!isIdle()
        && nowNanos - pauseEndNanos > QueueMonitor.FILTER_NANOS
        && delayNanos > Math.max(MIN_TARGET_NANOS, getTransferNanos(peakChunkBytes / 2))) {
      bytesPerSecond *= Math.max(0.5, 1 - MIN_DECREASE - delayNanos / DRAIN_NANOS);
      pauseEndNanos = nowNanos + Math.min(delayNanos, MAX_PAUSE_NANOS);
      postponeSending(pauseEndNanos);
    }
  }

  /** Returns the time until more bytes may be sent, or 0. Call it only with bytes to send. */
  public synchronized long pollDelayNanos() {
    long delayNanos = Math.max(0, nextSendNanos - nanoClock.getAsLong());
    hasDelayedSender |= delayNanos > 0;
    return delayNanos;
  }

  /** Delays later senders by the transfer time of {@code byteCount}. */
  public synchronized void chargeBytes(int byteCount) {
    long nowNanos = nanoClock.getAsLong();
    if (isIdle()) {
      bytesPerSecond = initialBytesPerSecond;
    } else if (hasDelayedSender) {
      double seconds = (nowNanos - pauseEndNanos) / 1e9;
      bytesPerSecond +=
          byteCount * Math.min(MIN_GROWTH + MAX_GROWTH * seconds * seconds, MAX_GROWTH);
    }
    hasDelayedSender = false;
    // The least rate is one chunk a second.
    bytesPerSecond = Math.min(Math.max(bytesPerSecond, byteCount), maxBytesPerSecond);
    postponeSending(nowNanos - MAX_BURST_NANOS);
    nextSendNanos += getTransferNanos(byteCount);
    peakChunkBytes = Math.max(byteCount, peakChunkBytes - peakChunkBytes / 16);
  }

  /**
   * Returns the delay after which {@code byteCount} may be sent, at most {@code maxDelayNanos}. At
   * that limit nothing is charged, which bounds the delay of other senders.
   */
  public synchronized long reserveBytes(int byteCount, long maxDelayNanos) {
    long delayNanos = pollDelayNanos();
    if (delayNanos < maxDelayNanos) {
      chargeBytes(byteCount);
    }
    return Math.min(delayNanos, maxDelayNanos);
  }

  /** Returns whether nothing has been sent for a second. */
  public synchronized boolean isIdle() {
    return nanoClock.getAsLong() - nextSendNanos >= IDLE_TIMEOUT_NANOS;
  }

  /** Returns the time that {@code byteCount} takes at the current rate. */
  public synchronized long getTransferNanos(long byteCount) {
    return (long) (1e9 * byteCount / bytesPerSecond);
  }

  @Override
  public synchronized String toString() {
    return "limit %.1f MB/s".formatted(bytesPerSecond / 1e6);
  }

  private void postponeSending(long earliestNanos) {
    nextSendNanos += Math.max(0, earliestNanos - nextSendNanos);
  }
}
