package io.revmirror.bench.degraded;

import java.util.Locale;

/** How a machine is slow. */
enum Degradation {
  /** All that the machine sends arrives later. TCP handshakes are not delayed. */
  DELAY,
  /**
   * A lost segment holds its connection until the sender's next write, or for 200 ms, as TCP's
   * retransmission does. The congestion window does not shrink, so bulk transfers suffer less than
   * under real loss.
   */
  LOSS,
  /** The machine's connections share one rate in each direction. */
  NARROW_LINK,
  /** The process is suspended for 40 of every 50 ms. */
  SUSPENSION,
  /** The process is suspended for 400 ms of every second. */
  STALLS,
  /** Each sync takes longer. It does not apply to mirrors, which do not sync. */
  SLOW_DISK,
  /** The benchmark only observes; another tool injects faults. */
  EXTERNAL;

  boolean needsProxies() {
    return this == DELAY || this == LOSS || this == NARROW_LINK;
  }

  /** Returns the name on the command line and in results. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
