package io.revmirror.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Instant;
import java.util.random.RandomGenerator;

/**
 * Selects the term of an election after a vouch, which lost disks must not have used.
 *
 * <p>The term is {@code minute * 10^9 + second * 10^7 + random}. The random part separates two
 * vouches from the same disk. The clock only orders them for clients, which follow no lower term.
 */
final class VouchTerms {
  /** Clients of 0.3.0 recognize a vouch by this step. */
  private static final long TERMS_PER_MINUTE = 1_000_000_000;

  /** Later clients recognize it by this one; see {@code Topology.TERMS_PER_VOUCH}. */
  private static final long TERMS_PER_SECOND = 10_000_000;

  /** Terms that are this far apart are taken to belong to different vouches. */
  private static final long MIN_SEPARATION = 100;

  /** Counting minutes from here keeps terms exact as doubles, in metrics and JSON, for 17 years. */
  private static final long EPOCH_START_MILLIS =
      Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  /** Keeps a wrong clock from overflowing the term. */
  private static final int MAX_MINUTE = 1_000_000_000;

  private VouchTerms() {}

  static long drawTerm(long currentTerm, long timeMillis, RandomGenerator random) {
    long clockMinute =
        Math.min(MILLISECONDS.toMinutes(timeMillis - EPOCH_START_MILLIS), MAX_MINUTE);
    return Math.max(currentTerm / TERMS_PER_MINUTE + 1, clockMinute) * TERMS_PER_MINUTE
        + Math.floorMod(MILLISECONDS.toSeconds(timeMillis), 60) * TERMS_PER_SECOND
        + random.nextLong(TERMS_PER_SECOND / 2);
  }

  /** Returns whether {@code logTerm} follows a vouch, and {@code term} is that of a higher one. */
  static boolean isOfHigherVouch(long term, long logTerm) {
    return logTerm >= TERMS_PER_MINUTE && term - logTerm >= MIN_SEPARATION;
  }
}
