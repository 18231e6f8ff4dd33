package io.revmirror.client;

import io.revmirror.client.internal.sync.BatchSubscriber;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers batches to one {@link ChangeListener} on an executor, in order. The applier only appends
 * to a bounded queue; at the bound, the queue collapses into one reload notification.
 */
final class ListenerDispatcher implements BatchSubscriber {
  static final long MAX_QUEUED_BYTES = 32L << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(ListenerDispatcher.class);

  private record Delivery(Runnable action, int byteCount) {}

  private final ChangeListener listener;
  private final Executor executor;
  private final Queue<Delivery> deliveries = new ArrayDeque<>();
  private long queuedBytes;
  private boolean isDraining;
  private volatile boolean isClosed;

  ListenerDispatcher(ChangeListener listener, Executor executor) {
    this.listener = listener;
    this.executor = executor;
  }

  @Override
  public synchronized void onBatch(ChangeBatch batch) {
    int byteCount = batch.getBytes().length;
    if (queuedBytes + byteCount > MAX_QUEUED_BYTES) {
      onReload(batch.getRevision());
    } else {
      addDelivery(new Delivery(() -> deliverCommits(batch), byteCount));
    }
  }

  @Override
  public synchronized void onReload(long revision) {
    deliveries.clear();
    queuedBytes = 0;
    addDelivery(new Delivery(() -> callListener(() -> listener.onReload(revision)), 0));
  }

  void close() {
    isClosed = true;
  }

  private void addDelivery(Delivery delivery) {
    deliveries.add(delivery);
    queuedBytes += delivery.byteCount();
    if (!isDraining) {
      isDraining = true;
      executor.execute(this::drainDeliveries);
    }
  }

  private void drainDeliveries() {
    for (Delivery delivery = pollDelivery(); delivery != null; delivery = pollDelivery()) {
      delivery.action().run();
    }
  }

  private synchronized @Nullable Delivery pollDelivery() {
    Delivery delivery = deliveries.poll();
    if (delivery == null) {
      isDraining = false;
    } else {
      queuedBytes -= delivery.byteCount();
    }
    return delivery;
  }

  private void deliverCommits(ChangeBatch batch) {
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      CommitEvent event = new CommitEvent(cursor);
      if (event.hasChanges()) {
        callListener(() -> listener.onCommit(event));
      }
    }
  }

  private void callListener(Runnable call) {
    try {
      if (!isClosed) {
        call.run();
      }
    } catch (RuntimeException | Error e) {
      LOGGER.error("A change listener failed", e);
    }
  }
}
