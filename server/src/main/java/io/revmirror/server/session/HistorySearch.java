package io.revmirror.server.session;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.server.state.BatchMetadata;
import io.revmirror.server.state.Session;
import io.revmirror.server.state.SessionChange;
import io.revmirror.server.stream.History;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a transaction id, which can no longer commit, in the retained history. Its absence
 * means "not committed" only if every batch that could hold it was read. Those batches start at the
 * session's opening, or at a predecessor: a commit that the id cannot have overtaken.
 */
final class HistorySearch {
  private enum Scope {
    /** The session's commits, because none from this sequence on succeeded without a revision. */
    COMMITS_OF_SESSION,
    /** The log from the session's opening to the acknowledgement of the sequence. */
    LOG_OF_SESSION,
    /**
     * All commits. Without its session, an absent id may have been a success without a revision.
     */
    ALL_COMMITS
  }

  private final TransactionId id;
  private final Scope scope;
  private final long endRevision;

  /** See {@link Session#getPredecessorBound}. */
  private final long predecessorBound;

  /** Every candidate revision up to this one has been read. */
  private long searchedRevision;

  private volatile boolean isCanceled;
  private long foundRevision;
  private boolean hasSeenOpening;
  private boolean hasSeenPredecessor;
  private boolean hasSeenAcknowledgement;

  private HistorySearch(
      TransactionId id, Scope scope, long afterRevision, long endRevision, long predecessorBound) {
    this.id = id;
    this.scope = scope;
    this.searchedRevision = afterRevision;
    this.endRevision = endRevision;
    this.predecessorBound = predecessorBound;
  }

  static HistorySearch ofAcknowledged(TransactionId id, Session session) {
    return new HistorySearch(
        id,
        id.sequence() > session.getLastNoOpSequence()
            ? Scope.COMMITS_OF_SESSION
            : Scope.LOG_OF_SESSION,
        session.getOpenRevision(),
        session.getLastCommitRevision(),
        session.getPredecessorBound(id.sequence()));
  }

  static HistorySearch ofExpiredSession(TransactionId id, long currentRevision) {
    return new HistorySearch(id, Scope.ALL_COMMITS, 1, currentRevision, /* predecessorBound= */ 0);
  }

  /** Returns the reply, which completes on a worker thread and never exceptionally. */
  CompletableFuture<Message> start(History history) {
    CompletableFuture<Void> scan =
        scope == Scope.LOG_OF_SESSION
            ? history.scanLog(
                searchedRevision, batch -> searchBatch(batch) && searchMetadata(batch))
            : history.scan(searchedRevision, endRevision, this::searchBatch);
    return scan.handle((_, error) -> buildReply(error));
  }

  /** Thread-safe. Ends the scan at its next batch. The reply must then be discarded. */
  void cancel() {
    isCanceled = true;
  }

  /** The acknowledgement is committed, so the scan ends before any entry that is not. */
  private boolean searchMetadata(ChangeBatch batch) {
    for (SessionChange change : BatchMetadata.decode(batch).sessionChanges()) {
      if (change.id().sessionId() != id.sessionId()) {
        continue;
      }
      hasSeenOpening |= change.type() == SessionChange.Type.OPEN;
      hasSeenAcknowledgement |=
          change.type() == SessionChange.Type.ACKNOWLEDGE
              && change.id().sequence() >= id.sequence();
      if (change.type() == SessionChange.Type.COMMIT_NO_OP && change.id().equals(id)) {
        foundRevision = change.revision();
      }
    }
    return foundRevision == 0 && !hasSeenAcknowledgement;
  }

  private boolean searchBatch(ChangeBatch batch) {
    if (isCanceled) {
      return false;
    }
    if (batch.getBaseRevision() <= searchedRevision) {
      searchedRevision = batch.getRevision();
    }
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      TransactionId commitId = cursor.getTransactionId();
      if (commitId.equals(id)) {
        foundRevision = cursor.getRevision();
        return false;
      }
      if (commitId.sessionId() == id.sessionId() && commitId.sequence() < predecessorBound) {
        hasSeenPredecessor = true;
        searchedRevision = batch.getRevision();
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
    boolean isAbsenceConclusive =
        switch (scope) {
          case COMMITS_OF_SESSION -> searchedRevision >= endRevision;
          case LOG_OF_SESSION -> (hasSeenOpening || hasSeenPredecessor) && hasSeenAcknowledgement;
          case ALL_COMMITS -> false;
        };
    return isAbsenceConclusive
        ? new Resolved(false, 0)
        : new Failure(ErrorCode.OUTCOME_EXPIRED, "the outcome of " + id + " is no longer retained");
  }
}
