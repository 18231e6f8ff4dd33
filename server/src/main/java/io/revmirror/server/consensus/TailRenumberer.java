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
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Lease;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.BatchMetadata;
import io.revmirror.server.state.ReplicatedState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives new revisions to the rows of an unconfirmed {@linkplain SkippedRange.Tail tail}, so that no
 * guard takes such a row for that of a lost commit with the same revision. Confined to the core
 * loop.
 *
 * <p>Every node scans its rows once, in key order, and waits at the first one of a tail. A leader
 * puts the values of those rows again before it accepts commits. A row never returns to a tail, so
 * the scan is complete for good, and nothing needs to be stored.
 */
final class TailRenumberer {
  private static final CommitAuthor AUTHOR =
      CommitAuthor.STORE.withReason(CommitOrigin.RENUMBERING_REASON);
  private static final int MAX_ROWS_PER_STEP = 50_000;
  private static final int MAX_BYTES_PER_STEP = 8 << 20;

  /** A commit ends with the row that reaches this size. */
  private static final int COMMIT_BYTES = 512 << 10;

  private static final int ROW_OVERHEAD_BYTES = 16;

  private static final long FOLLOWER_RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  /**
   * The result of scanning some rows of {@code revision}.
   *
   * @param nextKey the first key that was not scanned, or null after the last row
   */
  private record Step(
      long revision, long historyHash, List<StoredRow> tailRows, byte @Nullable [] nextKey) {}

  private final NodeContext context;
  private final Replica replica;
  private final Executor worker;

  /** Tests whether this node leads, and its log ends at a given revision. */
  private final LongPredicate canProposeAfter;

  private final Consumer<ChangeBatch> proposer;
  private final Runnable drainScheduler;
  private List<SkippedRange> ranges = List.of();

  /** No row before this key has a revision in a tail of {@code ranges}. Null: no row at all. */
  private byte @Nullable [] nextKey;

  private boolean isScanning;
  private long retryNanos;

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

  /** Continues the scan, and returns whether no row of the applied state is in a tail. */
  boolean advanceScan() {
    ReplicatedState state = replica.getState();
    if (!ranges.equals(state.getSkippedRanges())) {
      ranges = state.getSkippedRanges();
      nextKey = ranges.stream().anyMatch(SkippedRange::hasRenumberedTail) ? new byte[0] : null;
    }
    if (nextKey == null) {
      return true;
    }
    long revision = state.getEngine().getRevision();
    if (!isScanning
        && revision >= ranges.getLast().afterRevision()
        && (context.getNanoTime() - retryNanos >= 0 || canProposeAfter.test(revision))) {
      startStep(state.getEngine().openView(), nextKey, ranges);
    }
    return false;
  }

  private void startStep(EngineView view, byte[] firstKey, List<SkippedRange> stepRanges) {
    isScanning = true;
    DiskTasks.handleResult(
        DiskTasks.submitTask(worker, () -> scanRows(view, firstKey, stepRanges)),
        context.coreLoop(),
        step -> {
          isScanning = false;
          if (stepRanges.equals(ranges)) {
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

  private static Step scanRows(EngineView view, byte[] firstKey, List<SkippedRange> ranges) {
    var scan =
        new Object() {
          final List<StoredRow> tailRows = new ArrayList<>();
          int rowCount;
          int tailBytes;
          byte @Nullable [] nextKey;

          boolean visitRow(StoredRow row) {
            if (SkippedRange.requiresRenumbering(row.modRevision(), ranges)
                || SkippedRange.requiresRenumbering(row.createRevision(), ranges)) {
              tailRows.add(row);
              tailBytes += row.key().length + row.value().length;
            }
            if (++rowCount == MAX_ROWS_PER_STEP || tailBytes >= MAX_BYTES_PER_STEP) {
              nextKey = Keys.getSuccessor(row.key());
            }
            return nextKey == null;
          }
        };
    try (view) {
      view.scanRows(new KeyRange(firstKey, null), false, MAX_ROWS_PER_STEP, scan::visitRow);
      return new Step(view.getRevision(), view.getHistoryHash(), scan.tailRows, scan.nextKey);
    }
  }

  private void finishStep(Step step) {
    if (step.tailRows().isEmpty()) {
      nextKey = step.nextKey();
      return;
    }
    // A later step confirms that these rows were renumbered, by this leader or another.
    nextKey = step.tailRows().getFirst().key();
    retryNanos = context.getNanoTime() + FOLLOWER_RETRY_DELAY_NANOS;
    if (canProposeAfter.test(step.revision())) {
      proposeRows(step);
    }
  }

  /**
   * A row keeps its lease and its version: a lower one would match an earlier write, a higher one a
   * lost one.
   */
  private void proposeRows(Step step) {
    ReplicatedState state = replica.getState();
    BatchMetadata metadata =
        new BatchMetadata(state.getClockMillis(), BatchMark.NONE, 0, List.of());
    long revision = step.revision();
    long historyHash = step.historyHash();
    for (var rows = step.tailRows().iterator(); rows.hasNext(); ) {
      ChangeBatchBuilder builder =
          new ChangeBatchBuilder(revision, historyHash).beginCommit(TransactionId.NONE);
      if (revision == step.revision()) {
        state.listUnrecordedDeletions().forEach(builder::addEtcdDeletion);
      }
      revision++;
      List<StoredRow> commitRows = new ArrayList<>();
      int rowBytes = 0;
      do {
        StoredRow row = rows.next();
        commitRows.add(row);
        rowBytes += row.key().length + row.value().length + ROW_OVERHEAD_BYTES;
        long leaseId = state.getLeases().findLeaseId(row);
        if (leaseId != Lease.NO_ID) {
          builder.addLeaseChange(new LeaseChange.Attach(leaseId, row.key()));
        }
      } while (rows.hasNext() && builder.getSizeBytes() + rowBytes < COMMIT_BYTES);
      for (StoredRow row : commitRows) {
        long createRevision =
            SkippedRange.requiresRenumbering(row.createRevision(), ranges)
                ? revision
                : row.createRevision();
        builder.putRow(row.key(), row.value(), createRevision, row.version());
      }
      OriginSection origins = new OriginSection();
      origins.addCommit(AUTHOR);
      byte[] originSection = origins.finishSection(context.environment().currentTimeMillis());
      ChangeBatch batch = builder.endCommit().build(metadata.encode(originSection));
      historyHash = batch.getHistoryHash();
      proposer.accept(batch);
    }
  }
}
