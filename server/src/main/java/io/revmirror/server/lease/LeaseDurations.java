package io.revmirror.server.lease;

import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/** Sizes each session's retry leases by how long its recent retries took to arrive. */
final class LeaseDurations {
  private static final long MIN_LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_SESSION_COUNT = 4096;

  private final LinkedHashMap<Long, Long> attemptNanosBySession = new LinkedHashMap<>();

  long getLeaseNanos(long sessionId) {
    return Math.clamp(
        2 * attemptNanosBySession.getOrDefault(sessionId, 0L), MIN_LEASE_NANOS, MAX_LEASE_NANOS);
  }

  /** The estimate rises at once and decays slowly, because a lease that is too short is wasted. */
  void recordAttempt(long sessionId, long attemptNanos) {
    long sample = Math.clamp(attemptNanos, 0, MAX_LEASE_NANOS);
    long previous = attemptNanosBySession.getOrDefault(sessionId, 0L);
    attemptNanosBySession.putLast(sessionId, Math.max(sample, previous - previous / 8));
    if (attemptNanosBySession.size() > MAX_SESSION_COUNT) {
      attemptNanosBySession.pollFirstEntry();
    }
  }
}
