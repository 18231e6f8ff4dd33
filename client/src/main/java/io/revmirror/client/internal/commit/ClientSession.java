package io.revmirror.client.internal.commit;

import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.Admission;
import io.revmirror.protocol.commit.CommitRequest;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the attempts of one client session, and tells the store which outcomes it must retain:
 * those above the watermark, and those that were reported to the application as unknown (P2).
 */
final class ClientSession {
  private static final int MAX_UNRESOLVED_SEQUENCES = 1024;

  /** The store retains 262,144 for each session, which leaves room for the attempts in flight. */
  private static final int MAX_UNKNOWN_COUNT = 1 << 16;

  private record EndedAttempt(
      TransactionId transactionId, TransactionFuture<?> callResult, boolean isAnnounced) {}

  private final long sessionId;

  /** The attempts above the watermark, each with what to run if the leader defers it. */
  private final LinkedHashMap<Long, Runnable> openSequences = new LinkedHashMap<>();

  private final Set<Long> unresolvedSequences = new LinkedHashSet<>();
  private final AnnouncedAttempts announcedAttempts = new AnnouncedAttempts();

  /** The attempts with a known outcome that their calls may yet report as unknown. */
  private final Queue<EndedAttempt> unreportedAttempts = new ArrayDeque<>();

  private long lastSequence;
  private long unknownCount;
  private boolean isExpired;

  ClientSession(long sessionId) {
    this.sessionId = sessionId;
  }

  /**
   * Returns whether new attempts may use this session. One with many unknown outcomes is left as it
   * is, since the store keeps its outcomes for 24 hours anyway.
   */
  boolean isUsable() {
    return !isExpired && hasRoomForUnknownOutcomes();
  }

  boolean hasRoomForUnknownOutcomes() {
    return unresolvedSequences.size() < MAX_UNRESOLVED_SEQUENCES
        && unknownCount < MAX_UNKNOWN_COUNT;
  }

  void markExpired() {
    isExpired = true;
  }

  TransactionId beginAttempt(Runnable onDeferred) {
    openSequences.put(++lastSequence, onDeferred);
    return new TransactionId(sessionId, lastSequence);
  }

  void onDeferred(TransactionId transactionId) {
    Runnable action = openSequences.get(transactionId.sequence());
    if (action != null && transactionId.sessionId() == sessionId) {
      action.run();
    }
  }

  void endAttempt(TransactionId transactionId, boolean isOutcomeKnown) {
    openSequences.remove(transactionId.sequence());
    if (!isOutcomeKnown) {
      unknownCount++;
      unresolvedSequences.add(transactionId.sequence());
    }
  }

  /**
   * Ends an attempt whose outcome this client knows. The application may not, because {@code
   * callResult} can time out before or after the outcome arrives.
   */
  void endKnownAttempt(
      TransactionId transactionId, TransactionFuture<?> callResult, boolean isAnnounced) {
    EndedAttempt attempt = new EndedAttempt(transactionId, callResult, isAnnounced);
    if (callResult.mayReportUnknown(transactionId)) {
      unreportedAttempts.add(attempt);
    } else {
      releaseAttempt(attempt);
    }
  }

  /** Ends an attempt whose outcome is known, and whose id the application has received. */
  void endAnnouncedAttempt(TransactionId transactionId, CompletableFuture<?> callResult) {
    announcedAttempts.addAttempt(transactionId.sequence(), callResult);
  }

  void countTick() {
    releaseReportedAttempts();
    announcedAttempts.countTick(openSequences::remove);
    // The store retains an unknown outcome for 24 hours, so the saved id stays resolvable.
    announcedAttempts.removeBlockedAttempts(
        lastSequence,
        sequence ->
            endAttempt(new TransactionId(sessionId, sequence), /* isOutcomeKnown= */ false));
  }

  CommitRequest createRequest(
      TransactionId transactionId,
      CommitPayload payload,
      long minRevision,
      long grantToken,
      boolean allowsDelayedReply,
      @Nullable Admission admission) {
    releaseReportedAttempts();
    return new CommitRequest(
        transactionId,
        openSequences.firstEntry().getKey() - 1,
        List.copyOf(unresolvedSequences),
        payload.readRevision() == 0 ? minRevision : payload.readRevision(),
        payload.readKeys(),
        payload.readRanges(),
        payload.guards(),
        payload.writes(),
        grantToken,
        allowsDelayedReply,
        payload.timing(),
        payload.reason(),
        admission,
        payload.readsCatalog(),
        payload.validatesOnlyRemovals());
  }

  /** Records that the store has replicated the unresolved sequences of {@code request}. */
  void onCommitted(CommitRequest request) {
    request.unresolvedSequences().forEach(unresolvedSequences::remove);
  }

  private void releaseReportedAttempts() {
    while (!unreportedAttempts.isEmpty() && unreportedAttempts.element().callResult().isDone()) {
      releaseAttempt(unreportedAttempts.remove());
    }
  }

  private void releaseAttempt(EndedAttempt attempt) {
    boolean isReportedUnknown = attempt.callResult().mayReportUnknown(attempt.transactionId());
    if (attempt.isAnnounced() && !isReportedUnknown) {
      endAnnouncedAttempt(attempt.transactionId(), attempt.callResult());
    } else {
      endAttempt(attempt.transactionId(), !isReportedUnknown);
    }
  }
}
