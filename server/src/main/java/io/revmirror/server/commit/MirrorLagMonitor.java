package io.revmirror.server.commit;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.commit.MirrorProgress;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Detects from the mirrors' progress reports that large batches are queueing on the way to them.
 *
 * <p>A mirror lags if the oldest large batch that it lacks is older than the shortest delay that it
 * has ever shown, plus a target. Distance alone is therefore not lag. All times are the leader's.
 */
final class MirrorLagMonitor {
  private static final long TARGET_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
  private static final int MAX_BATCH_COUNT = 1024;
  private static final int MAX_MIRROR_COUNT = 8192;

  /** Congestion needs one in this many mirrors to lag, which is less than one follower's share. */
  private static final int CONGESTED_FRACTION = 6;

  /** What the reports of one round show. */
  enum Signal {
    NO_REPORTS,
    CLEAR,
    CONGESTED
  }

  private final TreeMap<Long, Long> applyNanosByRevision = new TreeMap<>();
  private final LinkedHashMap<Long, Long> baseDelayNanosByClient = new LinkedHashMap<>();
  private final Map<Long, Boolean> isLaggingByClient = new HashMap<>();

  void recordBatch(ChangeBatch batch, long nowNanos) {
    if (batch.getBytes().length >= MirrorProgress.MIN_BATCH_BYTES) {
      applyNanosByRevision.putIfAbsent(batch.getRevision(), nowNanos);
      if (applyNanosByRevision.size() > MAX_BATCH_COUNT) {
        applyNanosByRevision.pollFirstEntry();
      }
    }
  }

  void recordProgress(long clientId, long revision, long nowNanos) {
    Long applyNanos = applyNanosByRevision.get(revision);
    if (applyNanos != null) {
      baseDelayNanosByClient.merge(clientId, nowNanos - applyNanos, Math::min);
      if (baseDelayNanosByClient.size() > MAX_MIRROR_COUNT) {
        baseDelayNanosByClient.pollFirstEntry();
      }
    }
    Map.Entry<Long, Long> missing = applyNanosByRevision.higherEntry(revision);
    long allowedNanos = baseDelayNanosByClient.getOrDefault(clientId, 0L) + TARGET_QUEUEING_NANOS;
    boolean isLagging = missing != null && nowNanos - missing.getValue() > allowedNanos;
    // Jitter delays single reports, whereas a standing queue delays all of them.
    isLaggingByClient.merge(clientId, isLagging, Boolean::logicalAnd);
  }

  /** Evaluates the reports since the previous call. One mirror of several is never enough. */
  Signal endRound() {
    int mirrorCount = isLaggingByClient.size();
    int laggingCount = Collections.frequency(isLaggingByClient.values(), true);
    isLaggingByClient.clear();
    if (mirrorCount == 0) {
      return Signal.NO_REPORTS;
    }
    return laggingCount >= Math.min(2, mirrorCount)
            && laggingCount * CONGESTED_FRACTION >= mirrorCount
        ? Signal.CONGESTED
        : Signal.CLEAR;
  }
}
