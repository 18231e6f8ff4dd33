package io.revmirror.bench.network;

import io.revmirror.bench.system.Timing;
import java.time.Duration;

/**
 * The quality of one machine's network link.
 *
 * @param delayNanos added to what the machine sends
 * @param lossProbability applies to each segment that the machine sends
 * @param nanosPerByte the transmission time in each direction, which all connections share
 * @param isCutOff whether bytes and closes are held in both directions, as a silent network does
 */
public record LinkConditions(
    long delayNanos, double lossProbability, double nanosPerByte, boolean isCutOff) {
  public static final LinkConditions HEALTHY = new LinkConditions(0, 0, 0, false);
  public static final LinkConditions CUT_OFF = new LinkConditions(0, 0, 0, true);

  public static LinkConditions ofDelay(Duration delay) {
    return new LinkConditions(delay.toNanos(), 0, 0, false);
  }

  public static LinkConditions ofLoss(double probability) {
    return new LinkConditions(0, probability, 0, false);
  }

  public static LinkConditions ofBandwidth(double bitsPerSecond) {
    return new LinkConditions(0, 0, Byte.SIZE * Timing.NANOS_PER_SECOND / bitsPerSecond, false);
  }
}
