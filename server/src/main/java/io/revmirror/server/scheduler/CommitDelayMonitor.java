package io.revmirror.server.scheduler;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * Detects the delay that background traffic adds to ordinary commits. Each request reports its
 * client's recent median latency, which is compared with that client's own latency without such
 * traffic. Distance and a slow minority therefore do not count.
 */
final class CommitDelayMonitor {
  private static final long MIN_TOLERATED_NANOS = MILLISECONDS.toNanos(1);
  private static final int TOLERATED_DIVISOR = 6;
  private static final long CLIENT_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final int BASELINE_SMOOTHING_ROUNDS = 8;

  /** During a job a baseline can only fall, slowly, which corrects one from a noisy period. */
  private static final int BASELINE_DECAY_ROUNDS = 256;

  private static final class ClientState {
    long baselineNanos;
    long latencyNanos;
    long lastReportNanos;
  }

  private final Map<Long, ClientState> clientsById = new HashMap<>();

  /** {@code latencyNanos} is 0 if the client has no measurement. */
  void recordLatency(long clientId, long latencyNanos) {
    if (latencyNanos > 0) {
      clientsById.computeIfAbsent(clientId, _ -> new ClientState()).latencyNanos = latencyNanos;
    }
  }

  boolean hasClients() {
    return !clientsById.isEmpty();
  }

  /**
   * Returns whether most clients that reported since the previous call are delayed.
   *
   * @param isBaseline whether the background traffic was absent or at its minimum
   */
  boolean endRound(boolean isBaseline, long nowNanos) {
    int delayedMajority = 0;
    for (ClientState client : clientsById.values()) {
      if (client.latencyNanos == 0) {
        continue;
      }
      if (client.baselineNanos == 0) {
        client.baselineNanos = client.latencyNanos;
      }
      long addedNanos = client.latencyNanos - client.baselineNanos;
      long toleratedNanos = Math.max(MIN_TOLERATED_NANOS, client.baselineNanos / TOLERATED_DIVISOR);
      delayedMajority += addedNanos > toleratedNanos ? 1 : -1;
      // The step is capped, so that one stall does not raise the baseline.
      client.baselineNanos +=
          isBaseline
              ? Math.min(addedNanos, client.baselineNanos) / BASELINE_SMOOTHING_ROUNDS
              : Math.min(addedNanos, 0) / BASELINE_DECAY_ROUNDS;
      client.latencyNanos = 0;
      client.lastReportNanos = nowNanos;
    }
    clientsById
        .values()
        .removeIf(client -> nowNanos - client.lastReportNanos > CLIENT_TIMEOUT_NANOS);
    return delayedMajority > 0;
  }
}
