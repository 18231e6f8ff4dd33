package io.revmirror.protocol.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.delay.PingTimer;
import io.revmirror.protocol.delay.RecentLatencies;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Reports to budgets the queueing delay that all round trips of the last 30 ms had, above the usual
 * round trip of their path. Targets take turns, so one slow target is no congestion. Thread-safe.
 *
 * @param <T> the far end of a path
 */
public final class QueueMonitor<T> {
  static final long FILTER_NANOS = MILLISECONDS.toNanos(30);

  private static final int IDLE_INTERVAL_FACTOR = 20;
  private static final int BASELINE_SAMPLE_COUNT = 256;

  private static final double TOLERATED_RATIO = 1.25;

  /** A target that is silent for longer has stopped. */
  private static final long PING_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private static final class Path {
    final PingTimer ping = new PingTimer();
    final RecentLatencies roundTrips = new RecentLatencies(BASELINE_SAMPLE_COUNT);
    long baselineNanos = PingTimer.MAX_NANOS;
  }

  private final LongSupplier nanoClock;
  private final long intervalNanos;
  private final List<BandwidthBudget> budgets;
  private final SequencedMap<T, Path> paths = new LinkedHashMap<>();
  private final RecentLatencies queueDelays;

  /** {@code intervalNanos} is the time between round trips while a budget is in use. */
  public QueueMonitor(LongSupplier nanoClock, long intervalNanos, BandwidthBudget... budgets) {
    this.nanoClock = nanoClock;
    this.intervalNanos = intervalNanos;
    this.budgets = List.of(budgets);
    queueDelays = new RecentLatencies(Math.toIntExact(FILTER_NANOS / intervalNanos));
  }

  /** Passes one target after another to {@code pingSender}, until {@code loop} is closed. */
  public synchronized void sendPings(EventLoop loop, Consumer<T> pingSender) {
    long delayNanos = (isIdle() ? IDLE_INTERVAL_FACTOR : 1) * intervalNanos;
    loop.schedule(delayNanos, () -> sendPings(loop, pingSender));
    if (!paths.isEmpty()) {
      T target = paths.firstEntry().getKey();
      Path path = paths.firstEntry().getValue();
      paths.putLast(target, path);
      if (path.ping.tryStartPing(nanoClock.getAsLong())) {
        pingSender.accept(target);
      } else {
        addRoundTrip(target, path.ping.getRoundTripNanos(nanoClock.getAsLong()));
      }
    }
  }

  public boolean isIdle() {
    return budgets.stream().allMatch(BandwidthBudget::isIdle);
  }

  public synchronized void addTarget(T target) {
    paths.computeIfAbsent(target, _ -> new Path());
  }

  public synchronized void removeTarget(T target) {
    paths.remove(target);
  }

  /** Takes the answer to a ping. One that answers no ping is ignored. */
  public synchronized void recordAnswer(T target) {
    Path path = paths.get(target);
    if (path != null && path.ping.isOutstanding()) {
      path.ping.recordAnswer(nanoClock.getAsLong());
      addRoundTrip(target, path.ping.getRoundTripNanos(nanoClock.getAsLong()));
    }
  }

  /** Takes a round trip to a target that has been added. */
  public synchronized void addRoundTrip(T target, long roundTripNanos) {
    Path path = paths.get(target);
    if (path != null && roundTripNanos < PING_TIMEOUT_NANOS) {
      path.roundTrips.addSample(roundTripNanos);
      // During a transfer the baseline rises only to the least round trip, or it would absorb a
      // queue.
      path.baselineNanos =
          Math.clamp(
              isIdle() ? PingTimer.MAX_NANOS : path.baselineNanos,
              path.roundTrips.getPercentileNanos(0),
              path.roundTrips.getMedianNanos());
      queueDelays.addSample(roundTripNanos - (long) (TOLERATED_RATIO * path.baselineNanos));
      budgets.forEach(budget -> budget.recordQueueDelay(queueDelays.getPercentileNanos(0)));
    }
  }

  /** Returns the least recent round trip, or 0 if a path has none. */
  synchronized long getRoundTripNanos() {
    return paths.values().stream()
        .mapToLong(path -> path.roundTrips.getPercentileNanos(0))
        .min()
        .orElse(0);
  }
}
