package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.Failure;

/** Receives committed batches in order, on the loop of its {@link Subscription}. */
public interface BatchSubscriber {
  /**
   * Returns whether to deliver more. After false, delivery waits for {@link Subscription#resume}.
   */
  boolean isWritable();

  /** Delivers a batch with commits. The first may begin before the requested revision. */
  void onBatch(ChangeBatch batch);

  /** Ends the subscription, with {@code COMPACTED} if the next batch is no longer retained. */
  void onFailure(Failure failure);
}
