package io.revmirror.server.placement;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.cluster.PeerPing;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The recent samples of the delay to one node. With one sample in each tick, a stall weighs as much
 * as it lasts, and a pause of the measuring process weighs one tick.
 */
public final class DelayWindow {
  /** The greatest delay, which also stands for one that has not been measured. */
  public static final long MAX_NANOS = SECONDS.toNanos(10);

  static final int TICK_COUNT = 100;

  private final int nodeId;
  private final SlidingQuantile sustained =
      new SlidingQuantile(TICK_COUNT, TICK_COUNT / 3, MAX_NANOS);
  private final SlidingQuantile peak =
      new SlidingQuantile(4 * TICK_COUNT, TICK_COUNT / 8, MAX_NANOS);

  private final Queue<Long> lossExpiryTicks = new ArrayDeque<>();
  private long tickCount;

  public DelayWindow(int nodeId) {
    this.nodeId = nodeId;
  }

  public void recordLoss() {
    lossExpiryTicks.add(tickCount + 2 * TICK_COUNT);
  }

  /** Adds the sample of one tick, and returns the new statistics. */
  public PeerPing.Delay addSample(long delayNanos) {
    long sample = Math.min(delayNanos, MAX_NANOS);
    tickCount++;
    lossExpiryTicks.removeIf(expiryTick -> expiryTick < tickCount);
    return new PeerPing.Delay(
        nodeId, sustained.addSample(sample), peak.addSample(sample), lossExpiryTicks.size());
  }
}
