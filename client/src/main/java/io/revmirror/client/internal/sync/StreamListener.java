package io.revmirror.client.internal.sync;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.RevokedIdentities;
import java.util.UUID;

/**
 * Receives the events of a {@link StreamFeed}, in order and on one thread. It may block, which
 * slows only its own stream. An exception ends the feed.
 */
@FunctionalInterface
public interface StreamListener {
  /** The first event. The batches follow {@code revision}, and the first may begin before it. */
  default void onStart(long revision) {}

  /** Returns whether to go on. */
  boolean onBatch(ChangeBatch batch);

  /**
   * At {@code nanos} of the environment's clock, the store had no commit beyond the batches so far.
   */
  default void onConfirmed(long nanos) {}

  /** Precedes each batch and confirmation, with a history that covers it. */
  default void onHistory(UUID clusterId, ClusterHistory history) {}

  /**
   * Precedes each batch, with the revocations before it, and is repeated while the store is idle.
   */
  default void onRevocations(RevokedIdentities revocations) {}
}
