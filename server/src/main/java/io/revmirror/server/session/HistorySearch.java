package io.revmirror.server.session;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.server.state.Session;
import io.revmirror.server.stream.History;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a transaction id, which can no longer commit, in the retained history. Its absence
 * means "not committed" only if every revision that could hold it was read.
 */
final class HistorySearch {
  private final TransactionId id;
  private final long endRevision;
  private final boolean isAbsenceConclusive;

  /** Every candidate revision up to this one has been read. */
  private long searchedRevision;

  private long foundRevision;

  private HistorySearch(
      TransactionId id, long afterRevision, long endRevision, boolean isAbsenceConclusive) {
    this.id = id;
    this.searchedRevision = afterRevision;
    this.endRevision = endRevision;
    this.isAbsenceConclusive = isAbsenceConclusive;
  }

  static HistorySearch ofAcknowledged(TransactionId id, Session session) {
    return new HistorySearch(
        id,
        session.getOpenRevision(),
        session.getLastCommitRevision(),
        id.sequence() > session.getLastNoOpSequence());
  }

  /** Without the session, an absent id may also have been a success that changed nothing. */
  static HistorySearch ofExpiredSession(TransactionId id, long currentRevision) {
    return new HistorySearch(id, 1, currentRevision, false);
  }

  /** Returns the reply, which completes on a worker thread and never exceptionally. */
  CompletableFuture<Message> start(History history) {
    return history
        .scan(searchedRevision, endRevision, this::searchBatch)
        .handle((_, error) -> buildReply(error));
  }

  private boolean searchBatch(ChangeBatch batch) {
    if (batch.getBaseRevision() <= searchedRevision) {
      searchedRevision = batch.getRevision();
    }
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      if (cursor.getTransactionId().equals(id)) {
        foundRevision = cursor.getRevision();
        return false;
      }
    }
    return true;
  }

  private Message buildReply(@Nullable Throwable error) {
    if (error != null) {
      return new Failure(
          ErrorCode.STORAGE_FAILURE, "cannot search the history for " + id + ": " + error);
    }
    if (foundRevision != 0) {
      return new Resolved(true, foundRevision);
    }
    return isAbsenceConclusive && searchedRevision >= endRevision
        ? new Resolved(false, 0)
        : new Failure(ErrorCode.OUTCOME_EXPIRED, "the outcome of " + id + " is no longer retained");
  }
}
