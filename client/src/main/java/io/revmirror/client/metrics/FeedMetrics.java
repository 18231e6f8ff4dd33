package io.revmirror.client.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.revmirror.client.ChangeFeed;
import java.util.concurrent.TimeUnit;

/** Publishes the statistics of a {@link ChangeFeed} as {@code revmirror.feed.*} meters. */
public final class FeedMetrics implements MeterBinder {
  private static final String PREFIX = "revmirror.feed.";

  private final ChangeFeed feed;
  private final Tags tags;

  /** Creates a binding whose meters carry {@code tags}, given as alternating keys and values. */
  public FeedMetrics(ChangeFeed feed, String... tags) {
    this.feed = feed;
    this.tags = Tags.of(tags);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder(PREFIX + "revision", feed, source -> source.getStatistics().revision())
        .description("The revision of the feed's position")
        .tags(tags)
        .register(registry);
    TimeGauge.builder(
            PREFIX + "staleness",
            feed,
            TimeUnit.NANOSECONDS,
            source -> source.getStatistics().staleness().toNanos())
        .description("Time since the consumer was last known to have every commit")
        .tags(tags)
        .register(registry);
    FunctionCounter.builder(
            PREFIX + "commits", feed, source -> source.getStatistics().commitCount())
        .description("Commits returned to the consumer")
        .tags(tags)
        .register(registry);
    FunctionCounter.builder(
            PREFIX + "backup.commits", feed, source -> source.getStatistics().backupCommitCount())
        .description("Returned commits that were read from a backup")
        .tags(tags)
        .register(registry);
  }
}
