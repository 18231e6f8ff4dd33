package io.revmirror.server.commit;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.admin.HotEntryStatus;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.MirrorProgress;
import io.revmirror.protocol.commit.OpenSession;
import io.revmirror.protocol.commit.ResolveRequest;
import io.revmirror.protocol.commit.SessionOpened;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.batch.DeferredReply;
import io.revmirror.server.decision.Committer;
import io.revmirror.server.decision.EtcdDeletionWindow;
import io.revmirror.server.decision.Operation;
import io.revmirror.server.decision.WriteOperation;
import io.revmirror.server.retrylock.HotEntries;
import io.revmirror.server.retrylock.ReplyReceiver;
import io.revmirror.server.retrylock.RetryLockManager;
import io.revmirror.server.scheduler.MirrorLagMonitor;
import io.revmirror.server.scheduler.OperationScheduler;
import io.revmirror.server.scheduler.Pacer;
import io.revmirror.server.session.OutcomeResolver;
import io.revmirror.server.session.PendingSessions;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.stream.History;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.PreparedWrites;
import io.revmirror.server.validation.ReadValidator;
import io.revmirror.server.validation.WriteRestriction;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The write path of one leader in one term. Confined to the core loop.
 *
 * <p>Safety: the pipeline is created once the leader has applied its whole log, and closed before
 * any other leader's entry is applied. The replicated state plus its own batches is therefore
 * exactly the state that its next batch follows, if that batch commits at all.
 */
public final class CommitPipeline {

  // The scheduler's clients for the leader's own work, besides that of index builds.
  private static final long MARK_CLIENT_ID = Long.MIN_VALUE + 1;
  static final long EXPIRY_CLIENT_ID = Long.MIN_VALUE + 2;
  static final long EXPIRY_RETRY_CLIENT_ID = Long.MIN_VALUE + 3;
  private static final long SCHEMA_CLIENT_ID = Long.MIN_VALUE + 4;
  private static final long COMPACTION_CLIENT_ID = Long.MIN_VALUE + 5;

  private final ReplicatedState state;
  private final Environment environment;
  private final PendingState pending;
  private final Batcher batcher;
  private final PendingSessions sessions;
  private final RetryLockManager retryLocks;
  private final HotEntries hotEntries;
  private final CommitOperation.Context commitContext;
  private final ProcedureCall.Context procedureContext;
  private final OutcomeResolver resolver;

  private final MirrorLagMonitor mirrorLag = new MirrorLagMonitor();
  private final Pacer pacer;
  private final IndexBackfill backfill;
  private final SchemaChecker schemaChecker;
  private final SchemaProgressWriter schemaProgress;
  private final LeaseManager leases;
  private final RowExpirer expirer;
  private final OperationScheduler scheduler;

  /**
   * Starts a term's pipeline.
   *
   * @param worker evaluates expensive operations
   * @param proposer appends a batch to the log. Each batch must come back through {@link
   *     #onApplied}, in order, unless the pipeline is closed first.
   */
  public CommitPipeline(
      ReplicatedState state,
      CommitConfig config,
      Environment environment,
      EventLoop coreLoop,
      Executor worker,
      History history,
      Consumer<ChangeBatch> proposer) {
    this.environment = environment;
    this.state = state;
    this.pending = new PendingState(state);
    this.batcher = new Batcher(state, pending, environment, proposer);
    EtcdDeletionWindow etcdDeletions = new EtcdDeletionWindow(state, pending, batcher);
    this.sessions = new PendingSessions(state.copySessions(), pending, batcher, environment);
    Committer committer = new Committer(pending, sessions, batcher, etcdDeletions);
    this.pacer = new Pacer(mirrorLag, environment.nanoTime());
    this.scheduler =
        new OperationScheduler(
            committer, batcher, sessions, pending, pacer, environment, coreLoop, worker);
    this.retryLocks =
        new RetryLockManager(
            pending, batcher, environment, coreLoop, scheduler::enqueueWithPriority);
    this.procedureContext =
        new ProcedureCall.Context(
            pending, batcher, retryLocks, config.maxCommitBytes(), environment::nanoTime);
    this.backfill =
        new IndexBackfill(
            pending, scheduler, retryLocks, config.maxCommitBytes(), environment::nanoTime);
    this.leases =
        new LeaseManager(state, pending.getLeases(), this::submitProcedure, environment::nanoTime);
    this.expirer =
        new RowExpirer(
            state.getEngine(),
            pending,
            scheduler,
            retryLocks,
            leases,
            config.maxCommitBytes(),
            environment::nanoTime);
    this.schemaProgress =
        new SchemaProgressWriter(
            procedure -> submitProcedure(SCHEMA_CLIENT_ID, 0, procedure),
            coreLoop,
            environment::nanoTime);
    this.schemaChecker =
        new SchemaChecker(
            state.getEngine(), coreLoop, worker, environment::nanoTime, this::proposePrefixEntry);
    this.hotEntries = new HotEntries(pending);
    ReadValidator readValidator = new ReadValidator(state, pending);
    this.commitContext =
        new CommitOperation.Context(
            pending,
            sessions,
            batcher,
            committer,
            readValidator,
            new ConflictHandler(pending, readValidator, retryLocks, hotEntries),
            etcdDeletions,
            retryLocks,
            config.maxCommitBytes(),
            environment::nanoTime);
    this.resolver = new OutcomeResolver(state, pending, sessions, batcher, history, coreLoop);
  }

  /**
   * Handles an {@link OpenSession}, {@link CommitRequest} or {@link ResolveRequest}.
   *
   * @param prepared the effect of a commit's writes on a published view, if it is known
   * @param receiver gets exactly one reply, on the core loop
   */
  public void submit(
      Requester requester,
      Message request,
      @Nullable PreparedWrites prepared,
      ReplyReceiver receiver) {
    if (requester.isDenied(request, sessions)) {
      receiver.accept(
          new Failure(
              ErrorCode.PERMISSION_DENIED,
              "the transaction id belongs to a session with another role or other key prefixes"));
      return;
    }
    if (request instanceof CommitRequest commit) {
      // A decision, even a rejection, would take a log entry.
      Failure diskFull = pending.getWriteRestriction().checkLogSpace();
      if (diskFull != null) {
        receiver.accept(diskFull);
        return;
      }
      WriteOperation operation =
          new CommitOperation(commitContext, requester, commit, prepared, receiver);
      // An expensive retry may wait for its turn, so its retry lock must still be able to expire.
      boolean hasPriority =
          operation.isExpensive()
              ? commit.grantToken() != Conflict.NO_GRANT
              : retryLocks.tryExpediteRetry(commit);
      if (hasPriority && !scheduler.isClosed()) {
        scheduler.enqueueWithPriority(operation);
      } else {
        scheduler.enqueue(requester.clientId(), operation);
      }
    } else {
      scheduler.enqueue(
          requester.clientId(),
          Operation.of(() -> handleRequest(requester, request, receiver), receiver));
    }
  }

  public void recordProgress(long clientId, MirrorProgress progress) {
    mirrorLag.recordProgress(clientId, progress, environment.nanoTime());
  }

  /** Runs {@code procedure}. The future fails with a {@link CommitException} or what it threw. */
  public <T> CompletableFuture<ProcedureResult<T>> submitProcedure(
      long clientId, int requestBytes, Procedure<T> procedure) {
    return submitProcedure(clientId, requestBytes, environment.nanoTime(), procedure);
  }

  /** Runs a procedure whose timeout has been running since {@code submitNanos}. */
  public <T> CompletableFuture<ProcedureResult<T>> submitProcedure(
      long clientId, int requestBytes, long submitNanos, Procedure<T> procedure) {
    ProcedureCall<T> call =
        new ProcedureCall<>(
            clientId,
            /* isBackground= */ clientId == EXPIRY_CLIENT_ID || clientId == SCHEMA_CLIENT_ID,
            requestBytes,
            submitNanos,
            procedure,
            procedureContext);
    Failure diskFull = pending.getWriteRestriction().checkLogSpace();
    // Only a mark may use the last space, because the checkpoint that it starts frees the log.
    if (diskFull != null && clientId != MARK_CLIENT_ID) {
      call.refuse(diskFull);
    } else {
      scheduler.enqueue(clientId, call);
    }
    return call.getFuture();
  }

  public LeaseManager getLeases() {
    return leases;
  }

  /** Returns whether this node has ceased to lead in this pipeline's term. */
  public boolean isClosed() {
    return scheduler.isClosed();
  }

  /** Puts {@code mark} on the next batch. The future gives a revision that the mark covers. */
  public CompletableFuture<Long> proposeMark(BatchMark mark) {
    Procedure<Long> procedure =
        draft -> {
          batcher.raiseMark(mark);
          return draft.getRevision();
        };
    return submitProcedure(MARK_CLIENT_ID, 0, procedure).thenApply(ProcedureResult::value);
  }

  /**
   * Commits the entry that {@code change} computes from the pending catalog, unless that changes
   * nothing. The future gives a revision that has the entry.
   *
   * @param change may run several times, and throws a {@link CommitException} to refuse
   */
  public CompletableFuture<Long> proposePrefixEntry(Function<IndexCatalog, PrefixEntry> change) {
    return schemaProgress.proposeEntry(change);
  }

  /** Raises {@link ReplicatedState#getCompactRevision}. The future gives the current revision. */
  public CompletableFuture<Long> proposeCompactRevision(long revision, Runnable admissionCheck) {
    Procedure<Long> procedure =
        new Procedure<>() {
          @Override
          public Long execute(CommitDraft draft) {
            admissionCheck.run();
            batcher.raiseCompactRevision(revision);
            return draft.getRevision();
          }

          @Override
          public boolean hasEffectWithoutCommit() {
            return true;
          }
        };
    return submitProcedure(COMPACTION_CLIENT_ID, 0, procedure).thenApply(ProcedureResult::value);
  }

  /** Sends the replies that waited for {@code batch}. Call it right after the state applied it. */
  public void onApplied(ChangeBatch batch) {
    if (!scheduler.isClosed()) {

      mirrorLag.recordBatch(batch, environment.nanoTime());
      batcher.completeBatch(batch);
      backfill.scheduleStep();
      scheduler.scheduleTask();
    }
  }

  /** Expires sessions and queued requests, and adjusts the pacing. Call it periodically. */
  public void tick() {
    if (!scheduler.isClosed()) {
      pacer.adjustRate(environment.nanoTime());
      hotEntries.decayCounts(sessions.advanceClock());
      sessions.expireSessions();
      backfill.scheduleStep();
      schemaChecker.scheduleRound(pending.isClusterUpgraded());
      scheduler.tick();
    }
  }

  /** Sets whether a change feed may be reading previous rows, which limits the rate of expiry. */
  public void setRowHistoryHeld(boolean isHeld) {
    expirer.setRowHistoryHeld(isHeld);
  }

  /**
   * Deletes the rows that are due. Call it periodically.
   *
   * @param clock supplies an epoch millisecond that a majority's wall clocks have reached
   */
  public void expireRows(Supplier<OptionalLong> clock) {
    if (!scheduler.isClosed()) {
      expirer.startSweeps(clock);
    }
  }

  /** Returns a message for each background job that cannot proceed. */
  public List<String> describeStalledJobs() {
    return Stream.<BackgroundJob>of(expirer, leases, backfill, schemaProgress)
        .flatMap(job -> job.describeStall().stream())
        .toList();
  }

  /** Returns the rows and index entries with the most recent conflicts, hottest first. */
  public List<HotEntryStatus> getHotEntries() {
    return hotEntries.listHottest();
  }

  /** Refuses the commits of these identities, also those that are already queued. */
  public void setRevokedNames(List<String> sortedNames) {
    pending.setRevokedNames(sortedNames);
  }

  /** Allows the commits whose state nodes of 0.5.0 would drop. */
  public void setClusterUpgraded(boolean isUpgraded) {
    pending.setClusterUpgraded(isUpgraded);
  }

  public void setWriteRestriction(WriteRestriction restriction) {
    pending.setWriteRestriction(restriction);
  }

  /** Stops or resumes proposing, as a leadership transfer requires. Requests wait in the queue. */
  public void setPaused(boolean paused) {
    scheduler.setPaused(paused);
  }

  /** Makes a paused pipeline refuse the waiting requests with {@code NO_QUORUM} (P9). */
  public void setQuorumLost(boolean isLost) {
    scheduler.setQuorumLost(isLost);
  }

  /** Answers every request: as unknown if it was proposed, and otherwise with {@code refusal}. */
  public void close(ErrorCode refusal) {
    if (scheduler.isClosed()) {
      return;
    }
    Failure failure = new Failure(refusal, "this node is no longer the leader");
    state.discardAcceptedCommits();
    schemaChecker.close();
    scheduler.close(failure);
    batcher.abandonBatches(failure);
    retryLocks.close(failure);
  }

  private void handleRequest(Requester requester, Message request, ReplyReceiver receiver) {

    switch (request) {
      case ResolveRequest resolve -> resolver.resolveOutcome(resolve.transactionId(), receiver);
      case OpenSession _ -> {
        SessionOpened reply = new SessionOpened(sessions.openSession(requester.scopeId()));
        batcher.awaitOpenBatch(new DeferredReply(receiver, reply, false));
      }
      default ->
          throw new IllegalArgumentException(request.getClass() + " is not a commit message");
    }
  }
}
