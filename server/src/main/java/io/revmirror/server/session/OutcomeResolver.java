package io.revmirror.server.session;

import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.batch.BatchWaiter;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.batch.DeferredReply;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.state.Session;
import io.revmirror.server.stream.History;
import io.revmirror.server.validation.PendingState;
import java.util.function.Consumer;

/**
 * Answers whether a transaction id committed (P2). An id that could still commit is fenced first,
 * and every answer waits for a log entry, so no answer can be contradicted later.
 */
public final class OutcomeResolver {
  private final ReplicatedState state;
  private final PendingState pending;
  private final PendingSessions sessions;
  private final Batcher batcher;
  private final HistorySearches searches;

  public OutcomeResolver(
      ReplicatedState state,
      PendingState pending,
      PendingSessions sessions,
      Batcher batcher,
      History history,
      EventLoop coreLoop) {
    this.state = state;
    this.pending = pending;
    this.sessions = sessions;
    this.batcher = batcher;
    this.searches = new HistorySearches(history, coreLoop);
  }

  public void resolveOutcome(TransactionId id, Consumer<Message> receiver) {
    findOutcome(id, reply -> receiver.accept(refuseIfAmbiguous(id, reply)));
  }

  /** A lost leader may have given the opposite answer, which was final. */
  private Message refuseIfAmbiguous(TransactionId id, Message reply) {
    return reply instanceof Resolved resolved
            && SkippedRange.isAmbiguous(resolved.revision(), state.getSkippedRanges())
        ? new Failure(
            ErrorCode.OUTCOME_EXPIRED,
            "a recovery has applied %s at revision %d, but it may have been reported as not committed before"
                .formatted(id, resolved.revision()))
        : reply;
  }

  private void findOutcome(TransactionId id, Consumer<Message> receiver) {
    if (id.sequence() < 1) {
      receiver.accept(new Failure(ErrorCode.INVALID_REQUEST, id + " has a sequence below 1"));
      return;
    }
    Session session = sessions.findSession(id);
    if (session == null) {
      searchAfterCommit(id, HistorySearch.ofExpiredSession(id, pending.getRevision()), receiver);
      return;
    }
    Session.Outcome outcome = session.findOutcome(id.sequence());
    if (outcome != null) {
      replyAfterCommit(new Resolved(outcome.isCommitted(), outcome.revision()), receiver);
    } else if (id.sequence() <= session.getWatermark()) {
      searchAfterCommit(id, HistorySearch.ofAcknowledged(id, session), receiver);
    } else {
      sessions.fenceWithinLimits(session, id);
      replyAfterCommit(new Resolved(false, 0), receiver);
    }
  }

  private void replyAfterCommit(Resolved reply, Consumer<Message> receiver) {
    batcher.awaitOpenBatch(new DeferredReply(receiver, reply, false));
  }

  private void searchAfterCommit(
      TransactionId id, HistorySearch search, Consumer<Message> receiver) {
    batcher.awaitOpenBatch(
        BatchWaiter.of(() -> searches.awaitReply(id, search, receiver), receiver));
  }
}
