package io.revmirror.server.commit;

import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.commit.Admission;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.batch.DeferredReply;
import io.revmirror.server.lease.HotEntries;
import io.revmirror.server.lease.LeaseManager;
import io.revmirror.server.lease.LockRanges;
import io.revmirror.server.lease.ReplyReceiver;
import io.revmirror.server.scheduler.WriteOperation;
import io.revmirror.server.session.PendingSessions;
import io.revmirror.server.state.RecentChange;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.state.Session;
import io.revmirror.server.validation.AmbiguousRevisionException;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.CostMeter;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.PreparedWrites;
import io.revmirror.server.validation.ReadScan;
import io.revmirror.server.validation.ReadValidator;
import io.revmirror.server.validation.SortedReads;
import io.revmirror.server.validation.WriteValidator;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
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
  private static final Failure EXPIRED =
      new Failure(ErrorCode.REQUEST_EXPIRED, "the commit's timeout had passed at the leader");

  private final PendingState pending;
  private final PendingSessions sessions;
  private final Batcher batcher;
  private final ReadValidator readValidator;
  private final EtcdDeletionWindow etcdDeletions;
  private final LeaseManager leases;
  private final HotEntries hotEntries;
  private final RowRenumberer renumberer;
  private final int maxCommitBytes;
  private final LongSupplier nanoClock;

  CommitHandler(
      ReplicatedState state,
      PendingState pending,
      PendingSessions sessions,
      Batcher batcher,
      EtcdDeletionWindow etcdDeletions,
      LeaseManager leases,
      HotEntries hotEntries,
      RowRenumberer renumberer,
      CommitConfig config,
      LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.pending = pending;
    this.sessions = sessions;
    this.batcher = batcher;
    this.etcdDeletions = etcdDeletions;
    this.leases = leases;
    this.hotEntries = hotEntries;
    this.renumberer = renumberer;
    this.readValidator = new ReadValidator(state, pending);
    this.maxCommitBytes = config.maxCommitBytes();
  }

  WriteOperation createOperation(
      Requester requester,
      CommitRequest request,
      @Nullable PreparedWrites prepared,
      ReplyReceiver receiver) {
    return new CommitOperation(requester, request, prepared, receiver);
  }

  private void replyAfterCommit(Message reply, ReplyReceiver receiver) {
    batcher.awaitOpenBatch(new DeferredReply(receiver, reply, true));
  }

  private void handleConflict(
      CommitRequest request,
      Supplier<ChangeSet> expectedChanges,
      RecentChange change,
      boolean heldLease,
      @Nullable ReadScan scan,
      ReplyReceiver receiver) {
    ReadRange read = findChangedRead(request, change);
    if (read != null) {
      hotEntries.recordConflict(change);
      leases.scheduleRetry(
          request,
          LockRanges.selectRanges(request, read, expectedChanges, readValidator, heldLease),
          LockRanges.needsAllReads(request) ? getSortedReads(request, scan) : null,
          change,
          heldLease,
          receiver);
    } else {
      leases.replyWithoutLease(change, receiver);
    }
  }

  /** Without a scan there are few enough reads to sort them on the core loop. */
  private static SortedReads getSortedReads(CommitRequest request, @Nullable ReadScan scan) {
    return scan != null
        ? scan.getReads()
        : SortedReads.of(request.readRanges(), request.readKeys());
  }

  /** Returns the range or key that {@code change} falls in, or null if an index was dropped. */
  private static @Nullable ReadRange findChangedRead(CommitRequest request, RecentChange change) {
    for (ReadRange read : request.readRanges()) {
      if (read.space() == change.space() && read.range().contains(change.position())) {
        return read;
      }
    }
    return change.space() == Keys.ROW_SPACE ? ReadRange.ofKey(change.position()) : null;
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

  private final class CommitOperation implements WriteOperation {
    private final Requester requester;
    private final CommitRequest request;
    private final @Nullable PreparedWrites prepared;
    private final ReplyReceiver receiver;
    private long estimatedNanos;
    private boolean hasRedeemedLease;
    private boolean heldLease;

    /** Whether the last evaluation returned a renumbering instead of the request's changes. */
    private boolean isRenumbering;

    /** Serves one decision, because its cost grows with the changes since its creation. */
    private @Nullable ReadScan readScan;

    /** See {@link LeaseManager#tryDeferWrite}. */
    private int deferralCount;

    private @Nullable Long firstDeferralNanos;

    CommitOperation(
        Requester requester,
        CommitRequest request,
        @Nullable PreparedWrites prepared,
        ReplyReceiver receiver) {
      this.requester = requester;
      this.request = request;
      this.receiver = receiver;
      this.estimatedNanos =
          prepared != null ? prepared.costNanos() : CostMeter.estimateCostNanos(request);
      this.prepared = estimatedNanos > CostMeter.MAX_INLINE_NANOS ? null : prepared;
    }

    @Override
    public long getClientId() {
      return requester.clientId();
    }

    @Override
    public long getEstimatedNanos() {
      return estimatedNanos;
    }

    @Override
    public long getClientLatencyNanos() {
      return TimeUnit.MICROSECONDS.toNanos(request.timing().latencyMicros());
    }

    @Override
    public void execute() {
      readScan = null;
      decide(this::evaluateInline);
    }

    @Override
    public void prepareEvaluation() {
      readScan = readValidator.createScan(request);
    }

    @Override
    public ChangeSet evaluate(PendingState state) {
      if (readScan != null) {
        readScan.searchInitialChanges(state);
      }
      return validateWrites(state, null);
    }

    @Override
    public void decide(Supplier<ChangeSet> evaluated) {
      if (!hasRedeemedLease) {
        hasRedeemedLease = true;
        heldLease = leases.redeemLease(request);
        deferralCount = heldLease ? 1 : 0;
      }
      Message sessionReply = checkSession(request);
      if (sessionReply != null) {
        replyAfterCommit(sessionReply, receiver);
        return;
      }
      ChangeSet changes;
      try {
        // The lease has ended, so its holder must not move to a worker. Its reads are recent.
        CostMeter searchMeter = heldLease ? new CostMeter(Long.MAX_VALUE) : pending.getMeter();
        RecentChange conflict = readValidator.findConflict(request, readScan, searchMeter);
        if (conflict != null) {
          handleConflict(
              request,
              prepared != null ? prepared::changes : evaluated,
              conflict,
              heldLease,
              readScan,
              receiver);
          estimatedNanos = CostMeter.estimateValidationNanos(request);
          return;
        }
        etcdDeletions.validateRevert(request);
        changes = evaluated.get();
        if (isRenumbering) {
          if (checkAdmission()) {
            renumberer.commitAndRequeue(changes, this);
          }
          return;
        }
        pending.checkQuotas(changes);
      } catch (CommitException e) {
        sessions.fence(request.transactionId());
        replyAfterCommit(e.toFailure(), receiver);
        return;
      }
      commitOrDefer(changes);
    }

    @Override
    public void refuse(Failure refusal) {
      receiver.accept(refusal);
    }

    /** Postpones a commit that would waste another transaction's lease. It is validated again. */
    private void commitOrDefer(ChangeSet changes) {
      long waitedNanos =
          firstDeferralNanos == null ? 0 : nanoClock.getAsLong() - firstDeferralNanos;
      if (leases.tryDeferWrite(request, changes, this, deferralCount++, waitedNanos)) {
        firstDeferralNanos = nanoClock.getAsLong() - waitedNanos;
        receiver.onDeferred();
        return;
      }
      pending.requireUnlocked(changes);
      // P9: this is the only step that accepts a commit, however long the request has travelled or
      // waited.
      if (!checkAdmission()) {
        return;
      }
      sessions.commit(
          request.transactionId(), requester.author().withReason(request.reason()), changes);
      replyAfterCommit(new Committed(pending.getRevision(), changes.countDeletedRows()), receiver);
    }

    /** Refuses the request and returns false if it has expired or its identity is revoked. */
    private boolean checkAdmission() {
      Admission admission = request.admission();
      if (admission != null && admission.isExpired(nanoClock.getAsLong())) {
        receiver.accept(EXPIRED);
        return false;
      }
      if (requester.identity().matchesAnyName(pending::isRevoked)) {
        receiver.accept(RevokedIdentities.createRefusal(requester.identity()));
        return false;
      }
      return true;
    }

    private ChangeSet evaluateInline() {
      return validateWrites(
          pending,
          prepared != null && prepared.isCurrent(pending, readValidator) ? prepared : null);
    }

    private ChangeSet validateWrites(PendingState state, @Nullable PreparedWrites current) {
      isRenumbering = false;
      try {
        return new WriteValidator(state, maxCommitBytes)
            .validateWrites(request.guards(), request.writes(), current);
      } catch (AmbiguousRevisionException e) {
        isRenumbering = true;
        return renumberer.buildChangeSet(state, e.getRows());
      }
    }
  }
}
