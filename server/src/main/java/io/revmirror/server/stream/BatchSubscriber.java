package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.Failure;
import java.util.List;

/** Receives committed batches in order, on the loop of its {@link Subscription}. */
public interface BatchSubscriber {
  /**
   * Returns whether to deliver more. After false, delivery waits for {@link Subscription#resume}.
   */
  boolean isWritable();

  /**
   * Announces batches from the log that are delivered next, and returns the bytes to charge to the
   * {@code BandwidthBudget}. It runs on a reader thread, while nothing is being delivered. Those
   * that remain when {@link #isWritable} returns false are announced again.
   */
  default int prepareBatches(List<ChangeBatch> batches) {
    return 0;
  }

  /** Delivers a batch with commits. The first may begin before the requested revision. */
  void onBatch(ChangeBatch batch);

  default Scope getScope() {
    return Scope.ALL;
  }

  /** Returns the last revision that the receiver knows of. It lags if batches are filtered out. */
  default long getSentRevision(long deliveredRevision) {
    return deliveredRevision;
  }

  /** Returns whether the receiver's cost is that of waking up rather than that of its batches. */
  default boolean isDominatedByWakeUps() {
    return false;
  }

  /**
   * Ends a run of {@link #onBatch} calls, possibly of none.
   *
   * @param needsRevision whether the receiver must learn of batches that were filtered out
   */
  default void endDelivery(boolean needsRevision) {}

  /** Ends the subscription, with {@code COMPACTED} if the next batch is no longer retained. */
  void onFailure(Failure failure);
}
