package io.revmirror.server.state;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Instant;
import java.util.random.RandomGenerator;

/**
 * Selects the revision with which a store continues after it may have lost commits.
 *
 * <p>That is the Unix time in microseconds. No cluster commits a million revisions a second, so it
 * exceeds every lost revision, also of a history that itself began with a restore or a recovery.
 */
public final class RevisionClock {
  /** No release existed before this time. */
  private static final long MIN_TIME_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  private static final long MIN_SKIPPED_COUNT = DAYS.toMicros(1);
  private static final long MAX_SKIPPED_COUNT = DAYS.toMicros(100);

  private RevisionClock() {}

  /** Returns whether a clock that shows {@code timeMillis} after {@code revision} is slow. */
  public static boolean isBehind(long timeMillis, long revision) {
    return timeMillis < MIN_TIME_MILLIS || MILLISECONDS.toMicros(timeMillis) <= revision;
  }

  /**
   * Returns the revision that follows a recovery of a log that ends at {@code lastRevision}.
   * Without a usable clock it is random, so that two recoveries from one disk continue far apart.
   */
  public static long drawRevisionAfter(long lastRevision, long timeMillis, RandomGenerator random) {
    return isBehind(timeMillis, lastRevision)
        ? lastRevision + random.nextLong(MIN_SKIPPED_COUNT, MAX_SKIPPED_COUNT)
        : MILLISECONDS.toMicros(timeMillis);
  }
}
