package io.revmirror.server.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.ViewExpiredException;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.LeaseChange;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.Lease;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.BatchMetadata;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.validation.WriteRestriction;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Gives new revisions to the rows of an unconfirmed {@linkplain SkippedRange.Tail tail}, so that no
 * guard takes such a row for that of a lost commit with the same revision. Confined to the core
 * loop.
 *
 * <p>A leader puts the values of those rows again before it accepts commits. Lock queues and
 * elections order rows by their revisions, so it repeats the tail commit by commit: each row gets
 * the {@linkplain SkippedRange#renumberRevision new revisions} of its old ones, and a commit that
 * has no row left is repeated empty. Those depend only on the ranges, so nothing needs to be
 * stored, and another leader continues with the same numbers.
 */
final class TailRenumberer {
  private static final CommitAuthor AUTHOR =
      CommitAuthor.STORE.withReason(CommitOrigin.RENUMBERING_REASON);
  private static final int MAX_SELECTED_KEY_BYTES = 32 << 20;
  private static final int MAX_BYTES_PER_STEP = 8 << 20;

  /** Only a batch of one commit exceeds this size. */
  private static final int MAX_BATCH_BYTES = 512 << 10;

  private static final long FOLLOWER_RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  /** The commits that must follow {@code revision}. */
  private record Step(long revision, long historyHash, List<TailRows.Commit> commits) {}

  private final NodeContext context;
  private final Replica replica;
  private final Executor worker;

  /** Tests whether this node leads, and its log ends at a given revision. */
  private final LongPredicate canProposeAfter;

  private final Consumer<ChangeBatch> proposer;
  private final Runnable drainScheduler;
  private List<SkippedRange> ranges = List.of();

  /** The worker owns it while {@code isScanning}. */
  private TailRows tailRows = new TailRows(ranges, MAX_SELECTED_KEY_BYTES);

  private boolean isComplete = true;
  private boolean isScanning;
  private long retryNanos;
  private WriteRestriction restriction = WriteRestriction.NONE;
  private boolean isOutOfSpace;

  TailRenumberer(
      NodeContext context,
      Replica replica,
      Executor worker,
      LongPredicate canProposeAfter,
      Consumer<ChangeBatch> proposer,
      Runnable drainScheduler) {
    this.context = context;
    this.replica = replica;
    this.worker = worker;
    this.canProposeAfter = canProposeAfter;
    this.proposer = proposer;
    this.drainScheduler = drainScheduler;
    retryNanos = context.getNanoTime();
  }

  void setWriteRestriction(WriteRestriction restriction) {
    this.restriction = restriction;
  }

  /** Returns whether the next commit does not fit the disk of a voter. */
  boolean isOutOfSpace() {
    return isOutOfSpace && !isComplete;
  }

  /** Continues the scan, and returns whether no row of the applied state is in a tail. */
  boolean advanceScan() {
    ReplicatedState state = replica.getState();
    if (!ranges.equals(state.getSkippedRanges())) {
      ranges = state.getSkippedRanges();
      tailRows = new TailRows(ranges, MAX_SELECTED_KEY_BYTES);
      isComplete = tailRows.isComplete();
    }
    if (isComplete) {
      return true;
    }
    long revision = state.getEngine().getRevision();
    // On an almost full disk, each step waits for reports that include the last one.
    boolean isPaced = restriction.freeDiskBytes() != Long.MAX_VALUE;
    if (!isScanning
        && revision >= ranges.getLast().afterRevision()
        && (context.getNanoTime() - retryNanos >= 0
            || (!isPaced && canProposeAfter.test(revision)))) {
      startStep(state.getEngine().openView(), tailRows);
    }
    return false;
  }

  private void startStep(EngineView view, TailRows stepRows) {
    isScanning = true;
    DiskTasks.handleResult(
        DiskTasks.submitTask(worker, () -> runStep(view, stepRows)),
        context.coreLoop(),
        step -> {
          isScanning = false;
          if (stepRows.equals(tailRows)) {
            finishStep(step);
          }
          drainScheduler.run();
        },
        exception -> {
          isScanning = false;
          if (!(exception instanceof ViewExpiredException)) {
            context.coreLoop().stopNode(exception);
          }
        });
  }

  private static Step runStep(EngineView view, TailRows rows) {
    try (view) {
      return new Step(view.getRevision(), view.getHistoryHash(), rows.runStep(view));
    }
  }

  private void finishStep(Step step) {
    isComplete = tailRows.isComplete();
    if (step.commits().isEmpty()) {
      return;
    }
    // A later step confirms that these rows were renumbered, by this leader or another.
    retryNanos = context.getNanoTime() + FOLLOWER_RETRY_DELAY_NANOS;
    if (canProposeAfter.test(step.revision())) {
      proposeCommits(step);
    }
  }

  private void proposeCommits(Step step) {
    ReplicatedState state = replica.getState();
    BatchMetadata metadata =
        new BatchMetadata(state.getClockMillis(), BatchMark.NONE, 0, List.of());
    Deque<TailRows.Commit> commits = new ArrayDeque<>(step.commits());
    long revision = step.revision();
    long historyHash = step.historyHash();
    for (long stepBytes = 0; !commits.isEmpty() && stepBytes < MAX_BYTES_PER_STEP; ) {
      // Half of the space covers what the changes' sizes omit, such as headers and leases.
      long spaceBytes = restriction.getMaxLogBytes() - stepBytes;
      long maxBatchBytes = Math.min(MAX_BATCH_BYTES, spaceBytes / 2);
      ChangeBatchBuilder builder = new ChangeBatchBuilder(revision, historyHash);
      OriginSection origins = new OriginSection();
      while (!commits.isEmpty()) {
        boolean isDue = commits.getFirst().minRevision() <= revision + 1;
        long commitBytes = isDue ? commits.getFirst().sizeBytes() : 0;
        if (builder.getCommitCount() > 0 && builder.getSizeBytes() + commitBytes > maxBatchBytes) {
          break;
        }
        builder.beginCommit(TransactionId.NONE);
        if (revision == step.revision()) {
          state.listUnrecordedDeletions().forEach(builder::addEtcdDeletion);
        }
        if (isDue) {
          putRows(builder, commits.removeFirst());
        }
        revision = builder.endCommit().getRevision();
        origins.addCommit(AUTHOR);
      }
      byte[] originSection = origins.finishSection(context.environment().currentTimeMillis());
      ChangeBatch batch = builder.build(metadata.encode(originSection));
      boolean fits = batch.getBytes().length <= spaceBytes;
      isOutOfSpace = !fits && stepBytes == 0;
      if (!fits) {
        return;
      }
      historyHash = batch.getHistoryHash();
      stepBytes += batch.getBytes().length;
      proposer.accept(batch);
    }
  }

  /**
   * A row keeps its lease and its version: a lower one would match an earlier write, a higher one a
   * lost one.
   */
  private void putRows(ChangeBatchBuilder builder, TailRows.Commit commit) {
    for (StoredRow row : commit.rows()) {
      long leaseId = replica.getState().getLeases().findLeaseId(row);
      if (leaseId != Lease.NO_ID) {
        builder.addLeaseChange(new LeaseChange.Attach(leaseId, row.key()));
      }
    }
    long revision = builder.getRevision() + 1;
    for (StoredRow row : commit.rows()) {
      // 0.5.0 accepted commits right after a vouch, and those have taken the new revisions.
      long createRevision =
          revision > commit.minRevision()
                  && SkippedRange.isInVouchedTail(row.createRevision(), ranges)
              ? revision
              : SkippedRange.renumberRevision(row.createRevision(), ranges);
      builder.putRow(row.key(), row.value(), createRevision, row.version());
    }
  }
}
