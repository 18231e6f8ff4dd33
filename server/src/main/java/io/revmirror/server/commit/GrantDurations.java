package io.revmirror.server.commit;

import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/** Sizes each session's retry grants by how long its recent retries took to arrive. */
final class GrantDurations {
  private static final long MIN_GRANT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_GRANT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_SESSION_COUNT = 4096;

  private final LinkedHashMap<Long, Long> attemptNanosBySession = new LinkedHashMap<>();

  long getGrantNanos(long sessionId) {
    return Math.clamp(
        2 * attemptNanosBySession.getOrDefault(sessionId, 0L), MIN_GRANT_NANOS, MAX_GRANT_NANOS);
  }

  /** The estimate rises at once and decays slowly, because a grant that is too short is wasted. */
  void recordAttempt(long sessionId, long attemptNanos) {
    long sample = Math.clamp(attemptNanos, 0, MAX_GRANT_NANOS);
    long previous = attemptNanosBySession.getOrDefault(sessionId, 0L);
    attemptNanosBySession.putLast(sessionId, Math.max(sample, previous - previous / 8));
    if (attemptNanosBySession.size() > MAX_SESSION_COUNT) {
      attemptNanosBySession.pollFirstEntry();
    }
  }
}
