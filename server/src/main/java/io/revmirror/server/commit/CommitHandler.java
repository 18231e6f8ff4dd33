package io.revmirror.server.commit;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.batch.DeferredReply;
import io.revmirror.server.lease.HotEntries;
import io.revmirror.server.lease.LeaseManager;
import io.revmirror.server.lease.LockQueue;
import io.revmirror.server.lease.LockRanges;
import io.revmirror.server.lease.ReplyReceiver;
import io.revmirror.server.scheduler.Operation;
import io.revmirror.server.scheduler.RequestSizes;
import io.revmirror.server.session.PendingSessions;
import io.revmirror.server.state.RecentChange;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.state.Session;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.PreparedWrites;
import io.revmirror.server.validation.ReadValidator;
import io.revmirror.server.validation.WriteValidator;
import java.util.List;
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

  /** Beyond this total a write is not deferred, and the lease that it affects is wasted. */
  private static final long MAX_DEFERRED_BYTES = 32 << 20;

  private final PendingState pending;
  private final PendingSessions sessions;
  private final Batcher batcher;
  private final ReadValidator readValidator;
  private final LeaseManager leases;
  private final HotEntries hotEntries;
  private final WriteValidator writeValidator;
  private long deferredBytes;

  CommitHandler(
      ReplicatedState state,
      PendingState pending,
      PendingSessions sessions,
      Batcher batcher,
      LeaseManager leases,
      HotEntries hotEntries,
      CommitConfig config) {
    this.pending = pending;
    this.sessions = sessions;
    this.batcher = batcher;
    this.leases = leases;
    this.hotEntries = hotEntries;
    this.readValidator = new ReadValidator(state, pending);
    this.writeValidator = new WriteValidator(pending, readValidator, config.maxCommitBytes());
  }

  void handleCommit(
      CommitRequest request, @Nullable PreparedWrites prepared, ReplyReceiver receiver) {
    boolean holdsLease = leases.redeemLease(request);
    decideCommit(request, prepared, receiver, /* mayDefer= */ !holdsLease);
  }

  private void decideCommit(
      CommitRequest request,
      @Nullable PreparedWrites prepared,
      ReplyReceiver receiver,
      boolean mayDefer) {
    Message sessionReply = checkSession(request);
    if (sessionReply != null) {
      replyAfterCommit(sessionReply, receiver);
      return;
    }
    ChangeSet changes;
    try {
      RecentChange conflict = readValidator.findConflict(request);
      if (conflict != null) {
        handleConflict(request, prepared, conflict, receiver);
        return;
      }
      changes = writeValidator.validateWrites(request.guards(), request.writes(), prepared);
    } catch (CommitException e) {
      sessions.fence(request.transactionId());
      replyAfterCommit(e.toFailure(), receiver);
      return;
    }
    if (!mayDefer || !tryDeferCommit(request, changes, receiver)) {
      sessions.commit(request.transactionId(), changes);
      replyAfterCommit(new Committed(pending.getRevision()), receiver);
    }
  }

  private void replyAfterCommit(Message reply, ReplyReceiver receiver) {
    batcher.awaitOpenBatch(new DeferredReply(receiver, reply, true));
  }

  private void handleConflict(
      CommitRequest request,
      @Nullable PreparedWrites prepared,
      RecentChange change,
      ReplyReceiver receiver) {
    ReadRange read = findChangedRead(request, change);
    if (read != null) {
      hotEntries.recordConflict(change);
      leases.scheduleRetry(
          request,
          LockRanges.selectRanges(request, read, () -> estimateChanges(request, prepared)),
          change,
          receiver);
    } else {
      Conflict reply =
          new Conflict(change.space(), change.position(), change.revision(), Conflict.NO_GRANT);
      batcher.awaitRevision(change.revision(), new DeferredReply(receiver, reply, false));
    }
  }

  private ChangeSet estimateChanges(CommitRequest request, @Nullable PreparedWrites prepared) {
    return prepared != null
        ? prepared.changes()
        : writeValidator.validateWrites(List.of(), request.writes(), null);
  }

  /** Returns the range or key that {@code change} falls in, or null if an index was dropped. */
  private static @Nullable ReadRange findChangedRead(CommitRequest request, RecentChange change) {
    for (ReadRange read : request.readRanges()) {
      if (read.space() == change.space() && read.range().contains(change.position())) {
        return read;
      }
    }
    return change.space() == Keys.ROW_SPACE
        ? new ReadRange(Keys.ROW_SPACE, KeyRange.ofKey(change.position()))
        : null;
  }

  /** Postpones a commit that would waste another transaction's lease. It is validated again. */
  private boolean tryDeferCommit(CommitRequest request, ChangeSet changes, ReplyReceiver receiver) {
    LockQueue queue = leases.findBlockingLock(changes);
    if (queue == null || deferredBytes >= MAX_DEFERRED_BYTES) {
      return false;
    }
    long requestBytes = RequestSizes.estimateBytes(request);
    deferredBytes += requestBytes;
    Runnable resume =
        () -> {
          deferredBytes -= requestBytes;
          decideCommit(request, null, receiver, /* mayDefer= */ false);
        };
    queue.deferWrite(Operation.of(resume, receiver));
    return true;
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
      session = sessions.acknowledge(session, request);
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
