package io.revmirror.engine;

import io.revmirror.engine.batch.ChangeBatch;
import java.util.concurrent.CompletableFuture;

/** Signatures only; the implementation follows. */
@SuppressWarnings("DoNotCallSuggester")
public final class Engine implements AutoCloseable {
  private Engine() {}

  public static Engine createEmpty(long revision, long historyHash) {
    throw new UnsupportedOperationException();
  }

  /** Writer. Throws IllegalArgumentException, changing nothing, on a gap or hash mismatch. */
  public void apply(ChangeBatch batch) {
    throw new UnsupportedOperationException();
  }

  /** Writer. Makes the applied state visible to new views. */
  public void publish() {
    throw new UnsupportedOperationException();
  }

  /** Writer. Always shows the applied state; needs no closing. */
  public EngineView getWriterView() {
    throw new UnsupportedOperationException();
  }

  /** Writer. Keeps rows readable from {@code revision} on, within the memory bound. */
  public void retainRowHistoryFrom(long revision) {
    throw new UnsupportedOperationException();
  }

  /** Writer. Sets the bound on memory that only older revisions use. */
  public void setMaxRetainedBytes(long maxRetainedBytes) {
    throw new UnsupportedOperationException();
  }

  /** Writer. One bounded reclamation step for idle periods; returns whether work remains. */
  public boolean reclaimMemory() {
    throw new UnsupportedOperationException();
  }

  /** Throws ViewExpiredException once the engine is closed. */
  public EngineView openView() {
    throw new UnsupportedOperationException();
  }

  /** Opens a view whose getRowsAt reaches back to the retained floor. */
  public EngineView openViewWithHistory() {
    throw new UnsupportedOperationException();
  }

  /** Returns the published revision. */
  public long getRevision() {
    throw new UnsupportedOperationException();
  }

  public MemoryUsage getMemoryUsage() {
    throw new UnsupportedOperationException();
  }

  /** Writer. Refuses new views; completes once the open views have ended and memory is freed. */
  public CompletableFuture<Void> closeAfterViews() {
    throw new UnsupportedOperationException();
  }

  /** Writer. Expires the open views and frees the memory. */
  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}
