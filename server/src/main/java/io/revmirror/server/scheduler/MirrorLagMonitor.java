package io.revmirror.server.scheduler;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.commit.MirrorProgress;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Detects from the mirrors' progress reports that large batches are queueing on the way to them.
 *
 * <p>A mirror lags if the oldest large batch that it lacks is older than the shortest delay that it
 * has recently shown, plus a target. Distance alone is therefore not lag. All times are the
 * leader's, and count from a batch's commit, which leaves out the jitter of replication. A mirror
 * that is ahead of the leader lacks no batch.
 */
public final class MirrorLagMonitor {
  private static final long TARGET_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

  /** The queue ahead of a mirror is several times its lag, if it takes a fraction of the rate. */
  private static final long NEARLY_STALE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The staleness bound. A mirror beyond it has not kept up even with the lowest rate. */
  private static final long MIRROR_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Added to the shortest delay in each round, or a lasting rise in latency would count as lag. */
  private static final long BASE_DELAY_DRIFT_NANOS = TimeUnit.MICROSECONDS.toNanos(20);

  /** Congestion needs one in this many mirrors to lag, which is less than one follower's share. */
  private static final int CONGESTED_FRACTION = 6;

  private static final long NO_REPORT = Long.MAX_VALUE;

  /** What the reports of one round show. */
  enum Signal {
    /** No mirror has reported for a while. */
    NO_REPORTS,
    CLEAR,
    CONGESTED,
    /** Some mirror still serves reads, but soon would not. */
    NEARLY_STALE
  }

  private static final class MirrorState {
    long baseDelayNanos = MIRROR_TIMEOUT_NANOS;
    long lastReportNanos;

    /** The least of this round. Jitter delays single reports, but a standing queue all of them. */
    long lagNanos = NO_REPORT;
  }

  private final TreeMap<Long, Long> commitNanosByRevision = new TreeMap<>();
  private final Map<Long, MirrorState> mirrorsByClientId = new HashMap<>();

  public void recordBatch(ChangeBatch batch, long nowNanos) {
    if (batch.hasCommits() && batch.getBytes().length >= MirrorProgress.MIN_BATCH_BYTES) {
      commitNanosByRevision.put(batch.getRevision(), nowNanos);
      while (nowNanos - commitNanosByRevision.firstEntry().getValue() > 2 * MIRROR_TIMEOUT_NANOS) {
        commitNanosByRevision.pollFirstEntry();
      }
    }
  }

  public void recordProgress(long clientId, MirrorProgress progress, long nowNanos) {
    MirrorState mirror = mirrorsByClientId.computeIfAbsent(clientId, _ -> new MirrorState());
    mirror.lastReportNanos = nowNanos;
    Long commitNanos = commitNanosByRevision.get(progress.revision());
    if (commitNanos != null) {
      mirror.baseDelayNanos = Math.min(mirror.baseDelayNanos, nowNanos - commitNanos);
    }
    Map.Entry<Long, Long> missing = commitNanosByRevision.higherEntry(progress.revision());
    mirror.lagNanos =
        Math.min(mirror.lagNanos, missing == null ? 0 : nowNanos - missing.getValue());
  }

  /** Evaluates the reports since the previous call. */
  Signal endRound(long nowNanos) {
    mirrorsByClientId
        .values()
        .removeIf(mirror -> nowNanos - mirror.lastReportNanos > MIRROR_TIMEOUT_NANOS);
    int mirrorCount = mirrorsByClientId.size();
    if (mirrorCount == 0) {
      return Signal.NO_REPORTS;
    }
    int laggingCount = 0;
    boolean isNearlyStale = false;
    for (MirrorState mirror : mirrorsByClientId.values()) {
      long queueingNanos =
          mirror.lagNanos == NO_REPORT ? 0 : mirror.lagNanos - mirror.baseDelayNanos;
      laggingCount += queueingNanos > TARGET_QUEUEING_NANOS ? 1 : 0;
      isNearlyStale |= queueingNanos > NEARLY_STALE_NANOS && mirror.lagNanos < MIRROR_TIMEOUT_NANOS;
      mirror.baseDelayNanos += BASE_DELAY_DRIFT_NANOS;
      mirror.lagNanos = NO_REPORT;
    }
    if (isNearlyStale) {
      return Signal.NEARLY_STALE;
    }
    return laggingCount >= Math.min(2, mirrorCount)
            && laggingCount * CONGESTED_FRACTION >= mirrorCount
        ? Signal.CONGESTED
        : Signal.CLEAR;
  }
}
