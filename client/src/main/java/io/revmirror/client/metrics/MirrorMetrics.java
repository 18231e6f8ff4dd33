package io.revmirror.client.metrics;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorState;
import io.revmirror.client.MirrorStatistics;
import io.revmirror.protocol.trace.TraceStage;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/** Publishes the statistics of a {@link Mirror} as {@code revmirror.mirror.*} meters. */
public final class MirrorMetrics implements MeterBinder {
  private static final String PREFIX = "revmirror.mirror.";
  private static final Duration[] STAGE_BUCKET_BOUNDS =
      LongStream.of(100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 100_000)
          .mapToObj(micros -> Duration.ofNanos(1000 * micros))
          .toArray(Duration[]::new);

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
    Gauge.builder(
            PREFIX + "certificate.expiry.timestamp.seconds",
            mirror,
            source -> source.getCertificateExpiry().orElse(Instant.EPOCH).getEpochSecond())
        .description("Expiry of the certificate in use, or 0 without TLS")
        .tags(tags)
        .register(registry);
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
    addCounter(
        registry,
        "stream.bytes",
        "Uncompressed bytes of the changes received",
        source -> source.getStatistics().streamBytes());
    addCounter(
        registry,
        "out.of.scope.reads",
        "Reads outside the keyspaces of a partial mirror",
        source -> source.getStatistics().outOfScopeCount());
    addCounter(
        registry,
        "stale.reads",
        "Results of readStale that a default read would have refused",
        source -> source.getStatistics().staleReadCount());
    addStageTimers(registry);
  }

  private void addStageTimers(MeterRegistry registry) {
    Map<TraceStage, Timer> timers = new EnumMap<>(TraceStage.class);
    for (TraceStage stage : TraceStage.values()) {
      timers.put(
          stage,
          Timer.builder(PREFIX + "transaction.stage")
              .description("Time that sampled transactions spent in a stage")
              .tags(tags.and("stage", stage.name()))
              .serviceLevelObjectives(STAGE_BUCKET_BOUNDS)
              .register(registry));
    }
    mirror.addTraceListener(
        trace ->
            timers.forEach(
                (stage, timer) -> {
                  // A stage that is computed as a remainder can be negative, which Micrometer logs.
                  Duration duration = requireNonNull(trace.durationsByStage().get(stage));
                  timer.record(duration.isNegative() ? Duration.ZERO : duration);
                }));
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
