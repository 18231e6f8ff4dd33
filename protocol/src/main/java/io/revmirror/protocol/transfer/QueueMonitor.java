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
 * <p>Busy machines delay round trips too, at any rate of sending. Such noise differs from one round
 * trip to the next, whereas a queue delays them alike, and a queue of ours is empty after each
 * decrease. A delay is therefore reported only if it exceeds what the recent spread of round trips
 * explains, above their recent low values. See journal/snapshot-congestion-control.md.
 *
 * @param <T> the far end of a path
 */
public final class QueueMonitor<T> {
  static final long FILTER_NANOS = MILLISECONDS.toNanos(30);

  private static final int IDLE_INTERVAL_FACTOR = 20;
  private static final int BASELINE_SAMPLE_COUNT = 256;

  private static final double TOLERATED_RATIO = 1.25;

  private static final int NOISE_SAMPLE_COUNT = 128;
  private static final int NOISE_FLOOR_PERCENT = 10;

  /** The tolerated spreads times the samples in the filter: the least of fewer varies more. */
  private static final int SPREAD_FACTOR_TIMES_SAMPLE_COUNT = 12;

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
  private final int filterSampleCount;

  // The round trips above their baselines: in the filter, and for longer.
  private final RecentLatencies queueDelays;
  private final RecentLatencies pastDelays = new RecentLatencies(2 * NOISE_SAMPLE_COUNT);

  /** The median less the minimum of {@link #queueDelays}, after each sample. */
  private final RecentLatencies spreads = new RecentLatencies(NOISE_SAMPLE_COUNT);

  /** {@code intervalNanos} is the time between round trips while a budget is in use. */
  public QueueMonitor(LongSupplier nanoClock, long intervalNanos, BandwidthBudget... budgets) {
    this.nanoClock = nanoClock;
    this.intervalNanos = intervalNanos;
    this.budgets = List.of(budgets);
    filterSampleCount = Math.toIntExact(FILTER_NANOS / intervalNanos);
    queueDelays = new RecentLatencies(filterSampleCount);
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
      addDelay(roundTripNanos - (long) (TOLERATED_RATIO * path.baselineNanos));
    }
  }

  /** Returns the least recent round trip plus the noise. A path without any counts as 0. */
  synchronized long getRoundTripNanos() {
    return estimateNoiseNanos()
        + paths.values().stream()
            .mapToLong(path -> path.roundTrips.getPercentileNanos(0))
            .min()
            .orElse(0);
  }

  private void addDelay(long delayNanos) {
    queueDelays.addSample(delayNanos);
    pastDelays.addSample(delayNanos);
    long minDelayNanos = queueDelays.getPercentileNanos(0);
    spreads.addSample(queueDelays.getMedianNanos() - minDelayNanos);
    if (minDelayNanos > estimateNoiseNanos()) {
      budgets.forEach(budget -> budget.recordQueueDelay(minDelayNanos));
    }
  }

  private long estimateNoiseNanos() {
    return Math.max(0, pastDelays.getPercentileNanos(NOISE_FLOOR_PERCENT))
        + spreads.getMedianNanos() * SPREAD_FACTOR_TIMES_SAMPLE_COUNT / filterSampleCount;
  }
}
