package io.revmirror.server.commit;

import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.server.state.RecentChange;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.state.Session;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.ReadValidator;
import io.revmirror.server.validation.WriteValidator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides one commit request: session, deduplication, read validation, then guards and writes.
 *
 * <p>A rejection is final for its transaction id. A conflict is final by itself, because the change
 * that caused it stays in the history. Any other rejection could turn into a success later, so it
 * fences the id in the batch that its reply waits for.
 */
final class CommitHandler {
  private static final int MAX_UNRESOLVED_SEQUENCES = 1 << 16;

  private final PendingState pending;
  private final PendingSessions sessions;
  private final Batcher batcher;
  private final ReadValidator readValidator;
  private final WriteValidator writeValidator;

  CommitHandler(
      ReplicatedState state,
      PendingState pending,
      PendingSessions sessions,
      Batcher batcher,
      CommitConfig config) {
    this.pending = pending;
    this.sessions = sessions;
    this.batcher = batcher;
    this.readValidator = new ReadValidator(state, pending);
    this.writeValidator = new WriteValidator(pending, config.maxCommitBytes());
  }

  void handleCommit(CommitRequest request, Consumer<Message> receiver) {
    Message sessionReply = checkSession(request);
    if (sessionReply != null) {
      batcher.awaitOpenBatch(new DeferredReply(receiver, sessionReply, true));
      return;
    }
    Message reply;
    try {
      RecentChange change = readValidator.findConflict(request);
      if (change != null) {
        Conflict conflict = new Conflict(change.space(), change.position(), change.revision());
        batcher.awaitRevision(change.revision(), new DeferredReply(receiver, conflict, false));
        return;
      }
      ChangeSet changes = writeValidator.validateWrites(request.guards(), request.writes());
      sessions.commit(request.transactionId(), changes);
      reply = new Committed(pending.getRevision());
    } catch (CommitException e) {
      sessions.fence(request.transactionId());
      reply = e.toFailure();
    }
    batcher.awaitOpenBatch(new DeferredReply(receiver, reply, true));
  }

  /** Returns the reply if the session state decides it, or null if the id may still commit. */
  private @Nullable Message checkSession(CommitRequest request) {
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
    if (!session.isFull() || request.acknowledgedSequence() > session.getWatermark()) {
      sessions.acknowledge(session, request);
    }
    Session.Outcome outcome = session.findOutcome(id.sequence());
    if (outcome != null) {
      return outcome.isCommitted()
          ? new Committed(outcome.revision())
          : new Failure(ErrorCode.TRANSACTION_FENCED, id + " is already recorded as not committed");
    }
    if (id.sequence() <= session.getWatermark()) {
      return new Failure(
          ErrorCode.OUTCOME_EXPIRED, id + " was already acknowledged by its session");
    }
    return session.isFull()
        ? new Failure(
            ErrorCode.OVERLOADED, "the session of " + id + " has too many unacknowledged outcomes")
        : null;
  }
}
