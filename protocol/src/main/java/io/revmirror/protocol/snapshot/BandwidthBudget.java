package io.revmirror.protocol.snapshot;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * A token bucket for snapshot chunks and history, whose rate is the highest that builds no queue in
 * front of commits. Like LEDBAT, it yields to queueing delay, which TCP ignores. Thread-safe.
 *
 * <p>A link is congested when three consecutive round trips exceed their {@link DelayBaseline} by
 * more than the transfer time of one chunk. The sender then pauses until the queue has drained, and
 * continues at a lower rate. A lower rate tolerates more delay, so competing senders converge and
 * foreign delay starves none. The rate grows slowly past its last limit, and quickly if that limit
 * is gone. See journal/snapshot-congestion-control.md.
 */
public final class BandwidthBudget {
  /** The unused budget that carries over, so that timer delays do not reduce the rate. */
  private static final long MAX_BURST_NANOS = MILLISECONDS.toNanos(1);

  /** The time after which the mean round trip no longer includes earlier traffic. */
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private static final long MIN_TARGET_NANOS = MICROSECONDS.toNanos(750);
  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(500);

  /** Above the interval between samples, so that a measure lasts as long as its cause. */
  private static final long SAMPLE_LIFETIME_NANOS = MILLISECONDS.toNanos(25);

  private static final int CONGESTED_SAMPLE_COUNT = 3;
  private static final int SEVERE_DELAY_RATIO = 8;
  private static final double DECREASE_FACTOR = 0.85;
  private static final double SEVERE_DECREASE_FACTOR = 0.5;
  private static final double SLOW_INCREASE_FACTOR = 1.005;
  private static final double FAST_INCREASE_FACTOR = 1.04;
  private static final int SLOW_INCREASE_COUNT = 60;
  private static final double RESTART_BYTES_PER_SECOND = 20e6;

  private final LongSupplier nanoClock;
  private final double initialBytesPerSecond;
  private final double maxBytesPerSecond;
  private final DelayBaseline localBaseline = new DelayBaseline();
  private final CongestionFilter localFilter = new CongestionFilter();
  private final CongestionFilter remoteFilter = new CongestionFilter();
  private double bytesPerSecond;
  private int remainingSlowIncreases;
  private int peakChunkBytes;
  private long nextSendNanos;
  private long idleStartNanos;
  private long pauseEndNanos;
  private long nextIncreaseNanos;
  private long localSampleExpiryNanos;
  private boolean hasRemoteSamples;
  private boolean hasDelayedSender;

  public BandwidthBudget(
      LongSupplier nanoClock, long initialBytesPerSecond, long maxBytesPerSecond) {
    this.nanoClock = nanoClock;
    this.bytesPerSecond = (double) initialBytesPerSecond;
    this.initialBytesPerSecond = bytesPerSecond;
    this.maxBytesPerSecond = (double) maxBytesPerSecond;
    nextSendNanos = nanoClock.getAsLong();
    idleStartNanos = nextSendNanos;
    pauseEndNanos = nextSendNanos;
    localSampleExpiryNanos = nextSendNanos;
    nextIncreaseNanos = nextSendNanos;
  }

  /** Adjusts the rate to a round trip that crossed this machine's link on another connection. */
  public synchronized void addRoundTrip(long roundTripNanos) {
    localSampleExpiryNanos = nanoClock.getAsLong() + IDLE_TIMEOUT_NANOS;
    if (localFilter.addRoundTrip(localBaseline, roundTripNanos)
        && hasDelayedSender
        && nanoClock.getAsLong() - nextIncreaseNanos >= 0) {
      double factor = remainingSlowIncreases > 0 ? SLOW_INCREASE_FACTOR : FAST_INCREASE_FACTOR;
      bytesPerSecond = Math.min(bytesPerSecond * factor, maxBytesPerSecond);
      remainingSlowIncreases = Math.max(0, remainingSlowIncreases - 1);
    }
    hasDelayedSender &= nextSendNanos - nanoClock.getAsLong() > 0;
  }

  /**
   * Takes the round trip of one of several further paths, which the caller samples in turn. The
   * rate falls if they are all congested. Other senders may share these paths, so a transfer then
   * starts at a low rate.
   */
  public synchronized void addRemoteRoundTrip(DelayBaseline baseline, long roundTripNanos) {
    if (!hasLocalSamples()) {
      return;
    }
    hasRemoteSamples = true;
    remoteFilter.addRoundTrip(baseline, roundTripNanos);
    if (isIdle()) {
      bytesPerSecond = Math.min(bytesPerSecond, RESTART_BYTES_PER_SECOND);
      remainingSlowIncreases = 0;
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
    if (hasRemoteSamples && !hasLocalSamples()) {
      bytesPerSecond = initialBytesPerSecond;
    }
    // The least rate is one chunk a second.
    bytesPerSecond = Math.min(Math.max(bytesPerSecond, byteCount), maxBytesPerSecond);
    postponeSending(nanoClock.getAsLong() - MAX_BURST_NANOS);
    postponeSending(nextSendNanos + getTransferNanos(byteCount));
    peakChunkBytes = Math.max(byteCount, peakChunkBytes - peakChunkBytes / 16);
  }

  /**
   * Returns the delay after which {@code byteCount} may be sent, at most {@code maxDelayNanos}. At
   * that limit nothing is charged, which bounds the delay of other senders.
   */
  public synchronized long reserveBytes(int byteCount, long maxDelayNanos) {
    long delayNanos = pollDelayNanos();
    if (delayNanos >= maxDelayNanos) {
      return maxDelayNanos;
    }
    chargeBytes(byteCount);
    return delayNanos;
  }

  /** Returns whether nothing has been sent for a second. */
  public synchronized boolean isIdle() {
    return nanoClock.getAsLong() - idleStartNanos >= 0;
  }

  @Override
  public synchronized String toString() {
    return "limit %.1f MB/s, %s".formatted(bytesPerSecond / 1e6, localBaseline);
  }

  /** Returns the time that {@code byteCount} takes at the current rate. */
  public synchronized long getTransferNanos(long byteCount) {
    return (long) (1e9 * byteCount / bytesPerSecond);
  }

  /** Only local samples raise the rate, so without them remote ones must not lower it. */
  private boolean hasLocalSamples() {
    return nanoClock.getAsLong() - localSampleExpiryNanos < 0;
  }

  private void postponeSending(long earliestNanos) {
    nextSendNanos += Math.max(0, earliestNanos - nextSendNanos);
    idleStartNanos = nextSendNanos + IDLE_TIMEOUT_NANOS;
  }

  /** Counts consecutive round trips above the target, and lowers the rate. */
  private final class CongestionFilter {
    private int excessCount;
    private int severeCount;

    /** Returns whether the sample shows that the link has room. */
    boolean addRoundTrip(DelayBaseline baseline, long roundTripNanos) {
      long nowNanos = nanoClock.getAsLong();
      long excessNanos = baseline.addRoundTrip(roundTripNanos, isIdle());
      long targetNanos = Math.max(MIN_TARGET_NANOS, getTransferNanos(peakChunkBytes));
      boolean isSending = !isIdle() && nowNanos - pauseEndNanos >= 0;
      severeCount =
          !isIdle() && excessNanos > SEVERE_DELAY_RATIO * targetNanos ? severeCount + 1 : 0;
      if (severeCount > 1) {
        postponeSending(nowNanos + SAMPLE_LIFETIME_NANOS);
      }
      if (!isSending || excessNanos <= targetNanos) {
        excessCount = 0;
        return isSending;
      }

      if (++excessCount > 1) {
        nextIncreaseNanos = nowNanos + SAMPLE_LIFETIME_NANOS;
      }
      if (excessCount == CONGESTED_SAMPLE_COUNT) {
        excessCount = 0;
        boolean isSevere = severeCount >= CONGESTED_SAMPLE_COUNT;
        bytesPerSecond *= isSevere ? SEVERE_DECREASE_FACTOR : DECREASE_FACTOR;
        remainingSlowIncreases = SLOW_INCREASE_COUNT;
        pauseEndNanos = nowNanos + Math.min(excessNanos, MAX_PAUSE_NANOS);
        postponeSending(pauseEndNanos);
      }
      return false;
    }
  }
}
