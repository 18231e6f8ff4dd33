package io.revmirror.server.placement;

import static io.revmirror.protocol.delay.PingTimer.MAX_NANOS;

import io.revmirror.protocol.cluster.PeerPing;
import io.revmirror.protocol.delay.RecentLatencies;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The recent samples of the delay to one node. With one sample in each tick, a stall weighs as much
 * as it lasts, and a pause of the measuring process weighs one tick.
 */
public final class DelayWindow {
  public static final int TICK_COUNT = 100;

  private final int nodeId;
  private final RecentLatencies lastSecond = new RecentLatencies(TICK_COUNT);
  private final RecentLatencies lastFourSeconds = new RecentLatencies(4 * TICK_COUNT);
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
    lastSecond.addSample(Math.min(delayNanos, MAX_NANOS));
    lastFourSeconds.addSample(Math.min(delayNanos, MAX_NANOS));
    tickCount++;
    lossExpiryTicks.removeIf(expiryTick -> expiryTick < tickCount);
    return new PeerPing.Delay(
        nodeId,
        lastSecond.getPercentileNanos(68),
        lastFourSeconds.isFull() ? lastFourSeconds.getPercentileNanos(97) : MAX_NANOS,
        lossExpiryTicks.size());
  }
}
