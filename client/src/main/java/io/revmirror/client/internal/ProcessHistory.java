package io.revmirror.client.internal;

import io.revmirror.client.RevisionFloor;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.read.SkippedRange;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of one process have seen of each cluster (P5, P12). Thread-safe.
 *
 * <p>An event loop passes every revision through {@link ClusterState#tryRecordRevision} before it
 * applies or returns the data of that revision. So a history is adopted only if it has all data
 * that any thread can reach, and reads need no check of their own.
 */
public final class ProcessHistory {
  /** That of every client that has no {@link RevisionFloor} of its own. */
  public static final ProcessHistory DEFAULT = new ProcessHistory();

  private static final Map<RevisionFloor, ProcessHistory> PROCESSES = new WeakHashMap<>();

  /** Its monitor guards all states, because a successor checks and closes its predecessors. */
  private final Map<UUID, ClusterState> statesById = new HashMap<>();

  private final Map<Path, CachedPosition> cachedPositionsByPath = new LinkedHashMap<>();

  public static synchronized ProcessHistory forProcess(@Nullable RevisionFloor process) {
    return process == null
        ? DEFAULT
        : PROCESSES.computeIfAbsent(process, _ -> new ProcessHistory());
  }

  public ClusterState getClusterState(UUID clusterId) {
    synchronized (statesById) {
      return statesById.computeIfAbsent(clusterId, ClusterState::new);
    }
  }

  /**
   * Makes later reads include {@code revision}, which a tool has received from a node with the
   * history {@code reported}, unless that contradicts what the process has seen. It adopts no
   * history, because a tool also inspects nodes that a client would not admit.
   */
  public void raiseMinReadRevision(UUID clusterId, ClusterHistory reported, long revision) {
    ClusterState state = getClusterState(clusterId);
    if (state.findConflict(reported) == null
        && (state.history.isPrefixOf(reported)
            || revision <= state.history.findLastCommonRevision(reported))) {
      state.raiseMinReadRevision(revision);
    }
  }

  /** Replaces the position that the file or directory {@code source} has recorded. */
  public void setCachedPosition(Path source, @Nullable CachedPosition cached) {
    synchronized (statesById) {
      cachedPositionsByPath.compute(source, (_, _) -> cached);
      statesById.values().forEach(ClusterState::selectCachedPositions);
    }
  }

  /** The part that concerns one cluster id. */
  public final class ClusterState {
    /** The highest revision that the application has read or committed. */
    private final AtomicLong minReadRevision = new AtomicLong();

    /** Covers every revision up to {@code seenRevision}. */
    private volatile ClusterHistory history = ClusterHistory.EMPTY;

    /** The highest revision that a node has sent to this process. */
    private volatile long seenRevision;

    /** The recovered cluster that the process has followed from this one. */
    private @Nullable ClusterState successor;

    private final UUID clusterId;

    /** They restrict the nodes of this cluster like {@code seenRevision}, but no successor. */
    private volatile List<CachedPosition> cachedPositions = List.of();

    private ClusterState(UUID clusterId) {
      this.clusterId = clusterId;
      selectCachedPositions();
    }

    private void selectCachedPositions() {
      cachedPositions =
          cachedPositionsByPath.values().stream()
              .filter(cached -> cached.position().continuesCluster(clusterId))
              .toList();
    }

    public List<CachedPosition> getCachedPositions() {
      return cachedPositions;
    }

    /** Returns the revision that a quorum read which starts now must reach. */
    public long getRequiredRevision() {
      long revision = seenRevision;
      for (CachedPosition cached : cachedPositions) {
        revision = Math.max(revision, cached.position().revision());
      }
      return revision;
    }

    /** Describes a store that has not reached {@code requiredRevision}. */
    public String describeMissingRevision(long requiredRevision) {
      return cachedPositions.stream()
          .filter(cached -> cached.position().revision() == requiredRevision)
          .map(CachedPosition::describeLoss)
          .findFirst()
          .orElse(ProcessHistory.describeLoss(requiredRevision));
    }

    public long getMinReadRevision() {
      return minReadRevision.get();
    }

    /** Only the first caller with a new revision writes to shared memory. */
    public void raiseMinReadRevision(long revision) {
      if (revision > minReadRevision.get()) {
        minReadRevision.accumulateAndGet(revision, Math::max);
      }
    }

    public long getSeenRevision() {
      return seenRevision;
    }

    public ClusterHistory getHistory() {
      return history;
    }

    /**
     * Records that a node with the history {@code reported} has sent {@code revision}. Returns
     * false, and records nothing, if either contradicts what the process has seen.
     */
    public boolean tryRecordRevision(ClusterHistory reported, long revision) {
      synchronized (statesById) {
        if (findConflict(reported, revision) != null) {
          return false;
        }
        if (!reported.isPrefixOf(history)) {
          history = reported;
          reported.predecessorIds().forEach(id -> continueFrom(findLatestState(id)));
        } else if (revision > history.findLastCommonRevision(reported)) {
          return false;
        }
        seenRevision = Math.max(seenRevision, revision);
        return true;
      }
    }

    /** Returns why {@code reported} cannot continue what the process has seen, or null. */
    public @Nullable String findConflict(ClusterHistory reported) {
      return findConflict(reported, 0);
    }

    private @Nullable String findConflict(ClusterHistory reported, long reportedRevision) {
      synchronized (statesById) {
        for (CachedPosition cached : cachedPositions) {
          if (cached.isContradictedBy(reported, reportedRevision)) {
            return cached.describeLoss();
          }
        }
        if (successor != null) {
          return "this process has followed a recovery of that cluster";
        }
        if (reported.isPrefixOf(history)) {
          return null;
        }
        for (UUID predecessorId : reported.predecessorIds()) {
          ClusterState predecessor = findLatestState(predecessorId);
          if (!predecessor.isKeptIn(reported)) {
            return predecessor.describeLoss(reported);
          }
        }
        return isKeptIn(reported) ? null : describeLoss(reported);
      }
    }

    /** One cluster can be recovered twice, so the result may be no predecessor of this one. */
    private ClusterState findLatestState(UUID predecessorId) {
      ClusterState state = getClusterState(predecessorId);
      while (state.successor != null) {
        state = state.successor;
      }
      return state;
    }

    private boolean isKeptIn(ClusterHistory reported) {
      List<SkippedRange> newRanges =
          reported.skippedRanges().stream().skip(history.skippedRanges().size()).toList();
      // A cluster has no epochs until all of its nodes run 0.6.0.
      return seenRevision <= history.findLastCommonRevision(reported)
          && !SkippedRange.isLost(seenRevision, newRanges)
          && (history.getEpochCount() > 0 || !SkippedRange.isAmbiguous(seenRevision, newRanges));
    }

    private String describeLoss(ClusterHistory reported) {
      return history.findLastCommonRevision(reported) == 0
          ? "the store cannot confirm revision %d, which this process saw over %d elections ago"
              .formatted(seenRevision, ClusterHistory.MAX_EPOCH_COUNT)
          : ProcessHistory.describeLoss(seenRevision);
    }

    private void continueFrom(ClusterState predecessor) {
      if (!equals(predecessor)) {
        predecessor.successor = this;
        seenRevision = Math.max(seenRevision, predecessor.seenRevision);
        raiseMinReadRevision(predecessor.seenRevision);
        // A mirror of the predecessor may still hold a read permit.
        predecessor.raiseMinReadRevision(history.skippedRanges().getLast().beforeRevision());
      }
    }
  }

  private static String describeLoss(long seenRevision) {
    return "the store lacks the commit of revision %d, which this process has seen"
        .formatted(seenRevision);
  }
}
