package io.revmirror.cli.monitoring;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.ValueAtPercentile;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.admin.CommitLatency;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.server.service.CommitObserver;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Counts commits by outcome and times the successful ones. */
final class CommitMetrics implements CommitObserver {
  private static final Duration PERCENTILE_WINDOW = Duration.ofSeconds(3);

  private final Timer latency;
  private final Map<ErrorCode, Counter> failureCounters = new ConcurrentHashMap<>();
  private final Function<ErrorCode, Counter> counterFactory;

  CommitMetrics(MeterRegistry registry) {
    Duration[] bucketBounds =
        LongStream.of(
                250, 500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 100_000, 250_000, 1_000_000,
                5_000_000)
            .mapToObj(micros -> Duration.ofNanos(1000 * micros))
            .toArray(Duration[]::new);
    latency =
        Timer.builder("revmirror.commit.latency")
            .description("Time from the arrival of a successful commit until its reply")
            .serviceLevelObjectives(bucketBounds)
            .publishPercentiles(0.5, 0.99)
            .distributionStatisticExpiry(PERCENTILE_WINDOW)
            .register(registry);
    counterFactory =
        code ->
            Counter.builder("revmirror.commit.failures")
                .description("Commits answered with a conflict or an error")
                .tag("code", code.name())
                .register(registry);
    // Alerts use these, and an increase is visible only in a series that already exists.
    Stream.of(
            ErrorCode.CONFLICT,
            ErrorCode.INVALID_VALUE,
            ErrorCode.OVERLOADED,
            ErrorCode.OUTCOME_UNKNOWN,
            ErrorCode.QUOTA_EXCEEDED)
        .forEach(code -> failureCounters.put(code, counterFactory.apply(code)));
  }

  @Override
  public void onCommitAnswered(Message reply, long latencyNanos) {
    if (reply instanceof Committed) {
      latency.record(latencyNanos, NANOSECONDS);
    } else {
      failureCounters
          .computeIfAbsent(
              reply instanceof Failure failure ? failure.code() : ErrorCode.CONFLICT,
              counterFactory)
          .increment();
    }
  }

  CommitLatency getRecentLatency() {
    ValueAtPercentile[] percentiles = latency.takeSnapshot().percentileValues();
    return new CommitLatency(
        (long) percentiles[0].value(TimeUnit.MICROSECONDS),
        (long) percentiles[1].value(TimeUnit.MICROSECONDS));
  }
}
