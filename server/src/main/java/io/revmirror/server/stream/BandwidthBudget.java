package io.revmirror.server.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * A token bucket for what a node sends to loading mirrors: snapshot chunks and history from the
 * log. It keeps the rest of the link free for replication and current streams. Thread-safe.
 */
public final class BandwidthBudget {
  /** The unused budget that carries over, so that timer delays do not reduce the rate. */
  private static final long MAX_BURST_NANOS = MILLISECONDS.toNanos(5);

  private final LongSupplier nanoClock;
  private final long bytesPerSecond;
  private long nextSendNanos;

  public BandwidthBudget(LongSupplier nanoClock, long bytesPerSecond) {
    this.nanoClock = nanoClock;
    this.bytesPerSecond = bytesPerSecond;
    nextSendNanos = nanoClock.getAsLong();
  }

  /** Returns the time until more bytes may be sent, or 0. */
  public synchronized long getDelayNanos() {
    return Math.max(0, nextSendNanos - nanoClock.getAsLong());
  }

  /** Delays later senders by the transfer time of {@code byteCount}. */
  public synchronized void chargeBytes(int byteCount) {
    long earliestNanos = nanoClock.getAsLong() - MAX_BURST_NANOS;
    if (nextSendNanos - earliestNanos < 0) {
      nextSendNanos = earliestNanos;
    }
    nextSendNanos += SECONDS.toNanos(byteCount) / bytesPerSecond;
  }

  /**
   * Returns the delay after which {@code byteCount} may be sent, at most {@code maxDelayNanos}. At
   * that limit nothing is charged, which bounds the delay of other senders.
   */
  synchronized long reserveBytes(int byteCount, long maxDelayNanos) {
    long delayNanos = getDelayNanos();
    if (delayNanos >= maxDelayNanos) {
      return maxDelayNanos;
    }
    chargeBytes(byteCount);
    return delayNanos;
  }
}
