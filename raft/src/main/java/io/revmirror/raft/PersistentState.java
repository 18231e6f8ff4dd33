package io.revmirror.raft;

import io.revmirror.raft.log.LogChanges;
import io.revmirror.raft.log.RaftLog;
import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.model.HardState;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.LogWrite;
import io.revmirror.raft.model.Marker;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.raft.model.RecoveredState;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The term, vote and verification of a node, and the writes that make them and the log durable.
 *
 * <p>A node starts verified only if its disk has reached its marker. Otherwise it draws a new
 * incarnation and its first write deletes the marker, so it stays recovering across restarts. Votes
 * and acknowledgements wait for {@link #onPersisted}, so the marker always covers them.
 *
 * <p>An incarnation is durable in {@link HardState#lineage} before any log can name it. So a log
 * that names one outside the lineage was written while the node id ran on another disk. It is
 * recorded only when a leader or a cold start is about to see it, so other starts displace none.
 */
final class PersistentState {
  private static final int MAX_LINEAGE_LENGTH = 64;

  private record PendingWrite(long lastIndex, long startNanos) {}

  private final int nodeId;
  private final RaftLog log;
  private long incarnation;
  private final List<PendingWrite> pendingWrites = new ArrayList<>();
  private HardState hardState;
  private HardState submittedHardState;
  private boolean verified;
  private boolean historyDivergent;
  private boolean markerOutdated = true;
  private long submittedSequence;
  private long incarnationSequence;

  PersistentState(int nodeId, RecoveredState recovered, RaftLog log, RandomGenerator random) {
    this.nodeId = nodeId;
    this.log = log;
    hardState = recovered.hardState();
    submittedHardState = hardState;
    long loggedIncarnation = log.getMembership().getIncarnation(nodeId);
    if (hardState.lineage().isEmpty() && loggedIncarnation != Membership.NO_INCARNATION) {
      addToLineage(loggedIncarnation); // Version 0.2.0 recorded no lineage.
    }
    Marker marker = recovered.marker();
    if (marker != null && marker.isReachedBy(hardState, log.getLastPosition())) {
      verified = true;
      incarnation = marker.incarnation();
    } else {
      incarnation = random.nextLong();
      // A disk that is behind its marker is known to have lost data.
      hardState = hardState.withDamaged(hardState.damaged() || marker != null);
    }
    // A downloaded checkpoint, or a log whose hard state was lost, can be ahead of the term.
    if (log.getLastPosition().term() > getTerm()) {
      advanceTerm(log.getLastPosition().term());
    }
  }

  long getTerm() {
    return hardState.term();
  }

  long getIncarnation() {
    return incarnation;
  }

  private void addToLineage(long newIncarnation) {
    if (isInLineage(newIncarnation)) {
      return;
    }
    List<Long> lineage = new ArrayList<>(hardState.lineage());
    if (lineage.size() == MAX_LINEAGE_LENGTH) {
      lineage.remove(log.getMembership().hasIncarnation(nodeId, lineage.getFirst()) ? 1 : 0);
    }
    lineage.add(newIncarnation);
    hardState = hardState.withLineage(lineage);
    incarnationSequence = getCoveringSequence();
  }

  boolean isInLineage(long otherIncarnation) {
    return hardState.lineage().contains(otherIncarnation);
  }

  /**
   * Adds the incarnation to the lineage. Returns it once that is durable, so that a leader may name
   * it, and {@link Membership#NO_INCARNATION} until then.
   */
  long recordIncarnation() {
    addToLineage(incarnation);
    return getPersistedSequence() >= incarnationSequence ? incarnation : Membership.NO_INCARNATION;
  }

  boolean isVerified() {
    return verified;
  }

  DiskState getDiskState() {
    if (verified) {
      return DiskState.VERIFIED;
    }
    return hardState.damaged() ? DiskState.DAMAGED : DiskState.UNVERIFIED;
  }

  void advanceTerm(long term) {
    hardState = hardState.withVote(term, Member.NONE);
  }

  boolean hasVoted() {
    return hardState.votedFor() != Member.NONE;
  }

  /** Votes for {@code candidateId} unless another node has this term's vote. */
  boolean tryVote(int candidateId) {
    if (hardState.votedFor() == Member.NONE) {
      hardState = hardState.withVote(hardState.term(), candidateId);
    }
    return hardState.votedFor() == candidateId;
  }

  /**
   * Like {@link #tryVote}, but a vote ends the verification. The winner admits incarnations that
   * are not in this node's log, so the log no longer tells which ones are superseded.
   */
  boolean tryColdStartVote(int candidateId) {
    boolean granted = tryVote(candidateId);
    if (granted) {
      markRecovering(incarnation);
      addToLineage(incarnation);
    }
    return granted;
  }

  void markVerified() {
    verified = true;
    markerOutdated = true;
    hardState = hardState.withDamaged(false);
  }

  /** Makes the node recovering as {@code newIncarnation}. The next write deletes the marker. */
  void markRecovering(long newIncarnation) {
    markerOutdated |= verified;
    verified = false;
    incarnation = newIncarnation;
  }

  /** Like {@link #markRecovering}, and records that the disk has lost data. */
  void markSuperseded(long newIncarnation) {
    markRecovering(newIncarnation);
    hardState = hardState.withDamaged(true);
  }

  /** Like {@link #markSuperseded}, for a disk with commits of another history. */
  void markDivergent(long newIncarnation) {
    if (!historyDivergent) {
      historyDivergent = true;
      markSuperseded(newIncarnation);
    }
  }

  boolean isHistoryDivergent() {
    return historyDivergent;
  }

  /** Returns the sequence of the write after which the current state is durable. */
  long getCoveringSequence() {
    return submittedSequence + (hasChanges() ? 1 : 0);
  }

  long getPersistedSequence() {
    return submittedSequence - pendingWrites.size();
  }

  boolean isFullyPersisted() {
    return getPersistedSequence() == getCoveringSequence();
  }

  /** Returns how long the oldest unfinished write has taken so far. */
  long getWriteDelayNanos(long nowNanos) {
    return pendingWrites.isEmpty() ? 0 : nowNanos - pendingWrites.getFirst().startNanos();
  }

  private boolean hasChanges() {
    return markerOutdated || log.hasChanges() || !hardState.equals(submittedHardState);
  }

  @Nullable LogWrite drainWrite(long nowNanos) {
    if (!hasChanges()) {
      return null;
    }
    LogChanges changes = log.drainChanges();
    LogPosition retained = changes.retainedPosition();
    if (changes.resetPosition() != null) {
      limitPendingWrites(0);
    } else if (retained != null) {
      limitPendingWrites(retained.index());
    }
    LogWrite write =
        new LogWrite(
            ++submittedSequence,
            retained == null ? null : createMarker(submittedHardState, retained),
            hardState.equals(submittedHardState) ? null : hardState,
            changes.resetPosition(),
            changes.entries(),
            createMarker(hardState, log.getLastPosition()));
    pendingWrites.add(new PendingWrite(log.getLastIndex(), nowNanos));
    submittedHardState = hardState;
    markerOutdated = false;
    return write;
  }

  /** Keeps a write of discarded entries from making their replacements count as durable. */
  private void limitPendingWrites(long maxIndex) {
    pendingWrites.replaceAll(
        write -> new PendingWrite(Math.min(write.lastIndex(), maxIndex), write.startNanos()));
  }

  private @Nullable Marker createMarker(HardState state, LogPosition position) {
    return verified ? new Marker(incarnation, state.term(), state.votedFor(), position) : null;
  }

  void onPersisted(long sequence) {
    if (sequence <= getPersistedSequence() || sequence > submittedSequence) {
      throw new IllegalArgumentException("no write with sequence " + sequence + " is pending");
    }
    List<PendingWrite> finished =
        pendingWrites.subList(0, (int) (sequence - getPersistedSequence()));
    log.markDurable(finished.getLast().lastIndex());
    finished.clear();
  }
}
