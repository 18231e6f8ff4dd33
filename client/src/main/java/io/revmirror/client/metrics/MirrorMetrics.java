package io.revmirror.client.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorState;
import io.revmirror.client.MirrorStatistics;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;

/** Publishes the statistics of a {@link Mirror} as {@code revmirror.mirror.*} meters. */
public final class MirrorMetrics implements MeterBinder {
  private static final String PREFIX = "revmirror.mirror.";

  private final Mirror mirror;
  private final Tags tags;

  /** Creates a binding whose meters carry {@code tags}, given as alternating keys and values. */
  public MirrorMetrics(Mirror mirror, String... tags) {
    this.mirror = mirror;
    this.tags = Tags.of(tags);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    addGauge(
        registry,
        "ready",
        "1 while default reads are served",
        statistics -> statistics.state() == MirrorState.READY ? 1 : 0);
    addGauge(registry, "revision", "The last applied revision", MirrorStatistics::revision);
    addGauge(
        registry, "memory.bytes", "Off-heap memory of the copy", MirrorStatistics::memoryBytes);
    TimeGauge.builder(
            PREFIX + "staleness",
            mirror,
            TimeUnit.NANOSECONDS,
            source -> source.getStatistics().staleness().toNanos())
        .description("Time since the mirror was last known to be current")
        .tags(tags)
        .register(registry);
    FunctionTimer.builder(
            PREFIX + "commits",
            mirror,
            source -> source.getCommitStatistics().commitCount(),
            source -> source.getCommitStatistics().totalCommitTime().toNanos(),
            TimeUnit.NANOSECONDS)
        .description("Committed transactions, retries included")
        .tags(tags)
        .register(registry);
    addCounter(
        registry,
        "conflicts",
        "Attempts rejected for a conflict",
        source -> source.getCommitStatistics().conflictCount());
    addCounter(
        registry,
        "failures",
        "Transactions that failed",
        source -> source.getCommitStatistics().failureCount());
    addCounter(
        registry,
        "reloads",
        "Times the copy was discarded",
        source -> source.getStatistics().reloadCount());
    addCounter(
        registry,
        "digest.mismatches",
        "Times the copy differed from the store",
        source -> source.getStatistics().digestMismatchCount());
    addCounter(
        registry,
        "snapshot.bytes",
        "Snapshot bytes received",
        source -> source.getStatistics().snapshotBytes());
  }

  private void addGauge(
      MeterRegistry registry,
      String name,
      String description,
      ToDoubleFunction<MirrorStatistics> getter) {
    Gauge.builder(PREFIX + name, mirror, source -> getter.applyAsDouble(source.getStatistics()))
        .description(description)
        .tags(tags)
        .register(registry);
  }

  private void addCounter(
      MeterRegistry registry, String name, String description, ToDoubleFunction<Mirror> getter) {
    FunctionCounter.builder(PREFIX + name, mirror, getter)
        .description(description)
        .tags(tags)
        .register(registry);
  }
}
