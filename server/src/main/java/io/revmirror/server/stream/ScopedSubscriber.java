package io.revmirror.server.stream;

import io.revmirror.engine.batch.BatchSlicer;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ScopedChain;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.commit.MirrorProgress;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import io.revmirror.protocol.stream.Subscribe;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Pushes the changes of some keyspaces to a partial mirror, and no byte of any others. */
final class ScopedSubscriber implements BatchSubscriber {
  private static final int MIN_COMPRESSED_BYTES = 4 << 10;

  private final Connection connection;
  private final Scope scope;
  private final boolean isReplica;
  private final @Nullable FrameCompressor compressor;
  private final BooleanSupplier isAuthorized;
  private final Supplier<BatchSlicer> slicerSupplier;
  private final HistoryCheck historyCheck;
  private final ScopedChain chain;

  /** Batches too small to compress alone. Advances make each such list the subscriber's own. */
  private final List<ChangeBatch> smallBatches = new ArrayList<>();

  private int smallBatchBytes;

  /** The node's keyspaces when they last included the scope. */
  private @Nullable Scope checkedKeyspaces;

  /** The mirror reports a large batch to the leader, which would take its delay for lag. */
  private boolean isLastChangeLarge;

  private boolean hasFailed;

  ScopedSubscriber(
      Connection connection,
      Subscribe request,
      FrameCompressor compressor,
      BooleanSupplier isAuthorized,
      Supplier<BatchSlicer> slicerSupplier) {
    this.connection = connection;
    this.scope = request.scope();
    this.isReplica = request.isReplica();
    this.compressor = request.mode() == Subscribe.Mode.COMPRESSED_REPLICA ? compressor : null;
    this.isAuthorized = isAuthorized;
    this.slicerSupplier = slicerSupplier;
    historyCheck = new HistoryCheck(request);
    chain = new ScopedChain(scope, request.revision(), this::sendBatch);
  }

  @Override
  public Scope getScope() {
    return scope;
  }

  @Override
  public boolean isWritable() {
    return !hasFailed && isAuthorized.getAsBoolean() && connection.isWritable();
  }

  /** Slices the batches off the loop, which then finds the results cached in them. */
  @Override
  public int prepareBatches(List<ChangeBatch> batches) {
    BatchSlicer slicer = slicerSupplier.get();
    int byteCount = 0;
    for (ChangeBatch batch : batches) {
      ChangeBatch projection = slicer.projectBatch(batch, scope);
      byteCount += projection == null ? 0 : projection.getBytes().length;
    }
    return compressor == null ? 0 : byteCount;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // See BatchSlicer.withCatalog.
  public void onBatch(ChangeBatch batch) {
    BatchSlicer slicer = slicerSupplier.get();
    Failure failure = historyCheck.checkBatch(batch);
    if (failure == null && slicer.getKeyspaces() != checkedKeyspaces) {
      failure = KeyspaceChecks.checkDeclared(scope, slicer.getKeyspaces());
      checkedKeyspaces = slicer.getKeyspaces();
    }
    if (failure == null && isReplica && slicer.hasUnknownIndex(batch)) {
      failure =
          new Failure(
              ErrorCode.COMPACTED,
              "this node can no longer replay revision %d for keyspaces"
                  .formatted(batch.getRevision()));
    }
    if (failure == null) {
      chain.addBatch(batch, slicer);
    } else {
      onFailure(failure);
    }
  }

  @Override
  public long getSentRevision(long deliveredRevision) {
    return chain.getOutputRevision();
  }

  @Override
  public boolean isDominatedByWakeUps() {
    return !isLastChangeLarge;
  }

  @Override
  public void endDelivery(boolean needsRevision) {
    if (needsRevision && isWritable()) {
      chain.advanceOutput();
    }
    flushSmallBatches();
  }

  @Override
  public void onFailure(Failure failure) {
    flushSmallBatches();
    hasFailed = true;
    connection.send(Connection.PUSH_REQUEST_ID, failure);
  }

  private void sendBatch(ChangeBatch batch) {
    if (batch.hasCommits()) {
      isLastChangeLarge = batch.getBytes().length >= MirrorProgress.MIN_BATCH_BYTES;
    }
    if (compressor == null) {
      connection.send(Connection.PUSH_REQUEST_ID, new BatchFrame(batch));
    } else if (batch.getBytes().length >= MIN_COMPRESSED_BYTES) {
      flushSmallBatches();
      connection.send(Connection.PUSH_REQUEST_ID, compressor.getCompressedFrame(batch));
    } else {
      smallBatches.add(batch);
      smallBatchBytes += batch.getBytes().length;
    }
  }

  private void flushSmallBatches() {
    if (smallBatchBytes >= MIN_COMPRESSED_BYTES && CompressedBatchFrame.canHold(smallBatches)) {
      connection.send(
          Connection.PUSH_REQUEST_ID,
          CompressedBatchFrame.compressBatches(List.copyOf(smallBatches)));
    } else {
      smallBatches.forEach(
          batch -> connection.send(Connection.PUSH_REQUEST_ID, new BatchFrame(batch)));
    }
    smallBatches.clear();
    smallBatchBytes = 0;
  }
}
