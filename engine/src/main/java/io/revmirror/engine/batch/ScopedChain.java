package io.revmirror.engine.batch;

import io.revmirror.engine.model.HistoryHashMask;
import io.revmirror.engine.model.Scope;
import java.util.function.Consumer;

/**
 * Turns consecutive batches into consecutive scoped batches. Those without a change in the scope
 * yield nothing, until one advance covers them all.
 */
public final class ScopedChain {
  private final Scope scope;
  private final Consumer<ChangeBatch> output;
  private long inputRevision;
  private long inputHistoryHash;
  private long outputRevision;
  private long outputHistoryHash;
  private boolean hasInput;

  /** The first batch must hold the revision after {@code afterRevision}. */
  public ScopedChain(Scope scope, long afterRevision, Consumer<ChangeBatch> output) {
    this.scope = scope;
    this.output = output;
    inputRevision = afterRevision;
    outputRevision = afterRevision;
  }

  /** See {@link BatchSlicer#projectBatch}. */
  public void addBatch(ChangeBatch batch, BatchSlicer slicer) {
    if (!hasInput) {
      hasInput = true;
      outputHistoryHash = HistoryHashMask.maskHash(batch.getBaseHistoryHash());
    }
    ChangeBatch projection = slicer.projectBatch(batch, scope);
    if (projection != null) {
      if (projection.getBaseRevision() > outputRevision) {
        emitAdvance(projection.getBaseRevision(), projection.getBaseHistoryHash());
      }
      emitBatch(projection);
    }
    inputRevision = batch.getRevision();
    inputHistoryHash = batch.getHistoryHash();
  }

  /** Brings the output to the revision of the last added batch. */
  public void advanceOutput() {
    if (inputRevision > outputRevision) {
      emitAdvance(inputRevision, HistoryHashMask.maskHash(inputHistoryHash));
    }
  }

  public long getOutputRevision() {
    return outputRevision;
  }

  private void emitAdvance(long revision, long historyHash) {
    emitBatch(
        ScopedBatches.createAdvance(outputRevision, outputHistoryHash, revision, historyHash));
  }

  private void emitBatch(ChangeBatch batch) {
    outputRevision = batch.getRevision();
    outputHistoryHash = batch.getHistoryHash();
    output.accept(batch);
  }
}
