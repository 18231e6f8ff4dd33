package io.revmirror.client.internal.sync;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Collects the batches of one socket read, so that the engine can overlap their cache misses and
 * publish once. It drops those that another node has already delivered. Loop-confined.
 */
final class BatchBurst {
  /** Publishing frees replaced rows, whose memory is then reused while it is still cached. */
  private static final int MAX_BYTES = 8 << 10;

  private final EventLoop loop;
  private final LongSupplier appliedRevision;
  private final Consumer<List<ChangeBatch>> consumer;
  private List<ChangeBatch> batches = new ArrayList<>();
  private int sizeBytes;

  BatchBurst(EventLoop loop, LongSupplier appliedRevision, Consumer<List<ChangeBatch>> consumer) {
    this.loop = loop;
    this.appliedRevision = appliedRevision;
    this.consumer = consumer;
  }

  long getReceivedRevision() {
    return batches.isEmpty() ? appliedRevision.getAsLong() : batches.getLast().getRevision();
  }

  void addBatch(ChangeBatch batch) {
    if (batch.getRevision() <= getReceivedRevision()) {
      return;
    }
    batches.add(batch);
    sizeBytes += batch.getBytes().length;
    if (sizeBytes >= MAX_BYTES) {
      flushBatches();
    } else if (batches.size() == 1) {
      loop.execute(this::flushBatches);
    }
  }

  /** Drops what has not been passed on. The next subscription starts before it. */
  void discardBatches() {
    batches = new ArrayList<>();
    sizeBytes = 0;
  }

  void flushBatches() {
    List<ChangeBatch> collected = batches;
    if (!collected.isEmpty()) {
      discardBatches();
      consumer.accept(collected);
    }
  }
}
