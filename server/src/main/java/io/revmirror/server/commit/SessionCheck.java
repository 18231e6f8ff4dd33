package io.revmirror.server.commit;

import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.server.session.PendingSessions;
import io.revmirror.server.state.Session;
import org.jspecify.annotations.Nullable;

/** Deduplicates a commit request against its session, and applies its acknowledgements. */
final class SessionCheck {
  private static final int MAX_UNRESOLVED_SEQUENCES = 1 << 16;

  private SessionCheck() {}

  /** Returns the reply if the session state decides it, or null if the id may still commit. */
  static @Nullable Message checkSession(PendingSessions sessions, CommitRequest request) {
    TransactionId id = request.transactionId();
    Session session = sessions.findSession(id);
    if (session == null) {
      return new Failure(ErrorCode.SESSION_EXPIRED, "the session of " + id + " is not open");
    }
    if (request.acknowledgedSequence() >= id.sequence()) {
      return new Failure(
          ErrorCode.INVALID_REQUEST,
          "acknowledgedSequence " + request.acknowledgedSequence() + " is not below that of " + id);
    }
    if (request.unresolvedSequences().size() > MAX_UNRESOLVED_SEQUENCES) {
      return new Failure(
          ErrorCode.LIMIT_EXCEEDED,
          "%s has more than %d unresolvedSequences".formatted(id, MAX_UNRESOLVED_SEQUENCES));
    }
    // A full session accepts only a request that raises its watermark, which bounds its size.
    boolean canAcknowledge = sessions.canAcknowledge(session, request);
    if (canAcknowledge
        && (!sessions.isFull(session) || request.acknowledgedSequence() > session.getWatermark())) {
      session = sessions.acknowledge(session, request);
    }
    Session.Outcome outcome = session.findOutcome(id.sequence());
    if (outcome != null) {
      return outcome.isCommitted()
          ? new Committed(outcome.revision(), Committed.UNKNOWN_COUNT)
          : new Failure(ErrorCode.TRANSACTION_FENCED, id + " is already recorded as not committed");
    }
    if (id.sequence() <= session.getWatermark()) {
      return new Failure(
          ErrorCode.OUTCOME_EXPIRED, id + " was already acknowledged by its session");
    }
    if (!canAcknowledge) {
      // The client continues in a new session, and this one keeps its outcomes.
      return new Failure(
          ErrorCode.SESSION_EXPIRED, "the session of " + id + " has no room for unknown outcomes");
    }
    return sessions.isFull(session) ? sessions.createFullFailure(id) : null;
  }
}
