package io.revmirror.server.batch;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.EtcdDeletion;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.EtcdDeletionSet;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.state.SessionChange;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.PendingState;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Collects accepted changes into batches and proposes them. A batch is proposed as soon as {@link
 * BatchSpacing} allows, so batches grow with the load.
 */
public final class Batcher {
  private static final int MAX_IN_FLIGHT_BATCHES = 6;

  /** A batch takes no further commit once it has this size. */
  private static final int TARGET_BATCH_BYTES = 256 << 10;

  private final ReplicatedState state;
  private final PendingState pending;
  private final Environment environment;
  private final Consumer<ChangeBatch> proposer;
  private final ArrayDeque<PendingBatch> inFlight = new ArrayDeque<>();
  private final BatchSpacing spacing = new BatchSpacing();
  private final ByteWriter openBatchWriter = new ByteWriter();
  private final OriginSection origins = new OriginSection();
  private final EtcdDeletionSet unrecordedDeletions = new EtcdDeletionSet();
  private PendingBatch open;
  private long appliedRevision;
  private long compactRevision;

  public Batcher(
      ReplicatedState state,
      PendingState pending,
      Environment environment,
      Consumer<ChangeBatch> proposer) {
    EngineView applied = state.getEngine().getWriterView();
    this.state = state;
    this.pending = pending;
    this.environment = environment;
    this.proposer = proposer;
    this.open = new PendingBatch(applied.getRevision(), applied.getHistoryHash(), openBatchWriter);
    this.appliedRevision = applied.getRevision();
    // As in etcd, revision 0 is valid for a first compaction. It changes no replicated state.
    this.compactRevision = state.getCompactRevision() == 0 ? -1 : state.getCompactRevision();
    state.listUnrecordedDeletions().forEach(unrecordedDeletions::addDeletion);
  }

  public boolean hasCapacity() {
    return open.estimateBytes() < TARGET_BATCH_BYTES;
  }

  public void addCommit(TransactionId transactionId, CommitAuthor author, ChangeSet changes) {
    origins.addCommit(author);
    open.addCommit(transactionId, unrecordedDeletions.removeAll(), changes);
    pending.addCommit(changes);
  }

  /**
   * Replicates {@code deletion} in the open batch, and records it in the next commit. Returns false
   * if an equal one already waits for that commit.
   */
  public boolean addEtcdDeletion(EtcdDeletion deletion) {
    boolean isNew = unrecordedDeletions.addDeletion(deletion);
    if (isNew) {
      open.addEtcdDeletion(deletion);
    }
    return isNew;
  }

  public void addSessionChange(SessionChange change) {
    open.addSessionChange(change);
  }

  public void raiseMark(BatchMark mark) {
    open.raiseMark(mark);
  }

  public void raiseCompactRevision(long revision) {
    if (revision <= compactRevision) {
      throw new CommitException(
          ErrorCode.COMPACTED, "the compact revision is already " + compactRevision);
    }
    if (revision > pending.getRevision()) {
      throw new CommitException(
          ErrorCode.FUTURE_REVISION, "revision " + revision + " does not exist yet");
    }
    compactRevision = revision;
    open.setCompactRevision(revision);
  }

  /**
   * Waits for the open batch, which is then proposed even if it changes nothing. Its commit proves
   * that everything accepted so far has committed, and that this node was still the leader.
   */
  public void awaitOpenBatch(BatchWaiter waiter) {
    open.addWaiter(waiter);
  }

  /** Waits until {@code revision}, which must be pending or applied, has been applied. */
  public void awaitRevision(long revision, BatchWaiter waiter) {
    if (isApplied(revision)) {
      waiter.onApplied();
      return;
    }
    for (PendingBatch batch : inFlight) {
      if (batch.getRevision() >= revision) {
        batch.addWaiter(waiter);
        return;
      }
    }
    open.addWaiter(waiter);
  }

  public boolean isApplied(long revision) {
    return revision <= appliedRevision;
  }

  /** Returns the time until the open batch is due, or the maximum if time is not the obstacle. */
  public long findProposalDelayNanos() {
    if (open.isEmpty() || inFlight.size() == MAX_IN_FLIGHT_BATCHES) {
      return Long.MAX_VALUE;
    }
    return spacing.getDelayNanos(environment.nanoTime(), !inFlight.isEmpty());
  }

  public void proposeOpenBatch(long clockMillis) {
    byte[] originSection = origins.finishSection(environment.currentTimeMillis());
    ChangeBatch batch = open.build(clockMillis, originSection);
    long proposalNanos = environment.nanoTime();
    spacing.recordProposal(proposalNanos, batch.getCommitCount());
    open.addWaiter(
        BatchWaiter.of(
            () -> spacing.recordLatency(environment.nanoTime() - proposalNanos), _ -> {}));
    state.recordProposal(batch, open.changesCatalog());
    pending.recordProposal(batch.getBytes().length);
    inFlight.add(open);
    open = new PendingBatch(batch.getRevision(), batch.getHistoryHash(), openBatchWriter);
    proposer.accept(batch);
  }

  public void completeBatch(ChangeBatch applied) {
    PendingBatch batch = inFlight.poll();
    if (batch == null || batch.getRevision() != applied.getRevision()) {
      throw new IllegalStateException(applied + " is not the oldest batch in flight");
    }
    appliedRevision = applied.getRevision();
    pending.discardPublished();
    batch.getWaiters().forEach(BatchWaiter::onApplied);
  }

  public void abandonBatches(Failure refusal) {
    for (PendingBatch batch : inFlight) {
      batch.getWaiters().forEach(waiter -> waiter.onAbandoned(true, refusal));
    }
    open.getWaiters().forEach(waiter -> waiter.onAbandoned(false, refusal));
  }
}
