package io.revmirror.client.internal.sync;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.IndexCatalog;

/** Receives what readers of a mirror can see. It is called on the event loop and must not block. */
public interface BatchSubscriber {
  void onBatch(ChangeBatch batch, IndexCatalog catalog);

  /** The mirror serves {@code revision}, and the batches that led to it were not passed on. */
  void onReload(long revision);

  /**
   * Called at each tick at which the mirror is ready. It serves {@code revision}, and has passed on
   * every batch up to it.
   */
  default void onReady(long revision) {}

  /** Called at each tick of the loop. */
  void onTick();

  /** Called when the mirror closes. */
  default void close() {}
}
