package io.revmirror.client.internal.api;

import io.revmirror.client.ChangeListener;
import io.revmirror.client.internal.read.ScopeCheck;
import io.revmirror.client.internal.sync.BatchSubscriber;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.IndexCatalog;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers batches to one {@link ChangeListener} on an executor, in order, after a first reload
 * notification. The applier only appends to a bounded queue; at the bound, the queue collapses into
 * one reload notification. So it does when the listener fails to process a commit. A reload
 * notification that fails is repeated after a delay, and so is a task that the executor has
 * rejected, dropped or not finished.
 */
final class ListenerDispatcher implements BatchSubscriber {
  static final long MAX_QUEUED_BYTES = 32L << 20;

  static final int RETRY_DELAY_TICKS = 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(ListenerDispatcher.class);

  /** {@code action} returns whether the listener has processed all of it. */
  private record Delivery(BooleanSupplier action, int byteCount) {
    boolean isReload() {
      return byteCount == 0;
    }
  }

  private final ChangeListener listener;
  private final Executor executor;
  private final ScopeCheck scopeCheck;

  private final Queue<Delivery> deliveries = new ArrayDeque<>();
  private long queuedBytes;
  private long lastRevision;
  private boolean hasStarted;
  private boolean isDrainRequested;
  private boolean hasLostDelivery;
  private int idleTicks;
  private @Nullable Thread drainingThread;
  private volatile boolean isClosed;

  ListenerDispatcher(ChangeListener listener, Executor executor, ScopeCheck scopeCheck) {
    this.scopeCheck = scopeCheck;
    this.listener = listener;
    this.executor = executor;
  }

  @Override
  public synchronized void onBatch(ChangeBatch batch, IndexCatalog catalog) {
    onReady(batch.getBaseRevision());
    lastRevision = batch.getRevision();
    int byteCount = batch.getBytes().length;
    if (queuedBytes + byteCount > MAX_QUEUED_BYTES) {
      onReload(batch.getRevision());
    } else if (batch.hasCommits()) {
      addDelivery(new Delivery(() -> deliverCommits(batch, catalog), byteCount));
    }
  }

  @Override
  public synchronized void onReady(long revision) {
    if (!hasStarted) {
      onReload(revision);
    }
  }

  @Override
  public synchronized void onReload(long revision) {
    hasStarted = true;
    lastRevision = revision;
    deliveries.clear();
    queuedBytes = 0;
    addDelivery(new Delivery(() -> deliverReload(revision), 0));
  }

  @Override
  public synchronized void onTick() {
    if (isDrainRequested && drainingThread == null && ++idleTicks >= RETRY_DELAY_TICKS) {
      requestDrain();
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void addDelivery(Delivery delivery) {
    deliveries.add(delivery);
    queuedBytes += delivery.byteCount();
    if (!isDrainRequested) {
      requestDrain();
    }
  }

  private void requestDrain() {
    isDrainRequested = true;
    idleTicks = 0;
    executor.execute(this::drainDeliveries);
  }

  private void drainDeliveries() {
    try {
      if (tryBeginDrain()) {
        for (Delivery delivery = pollDelivery(); delivery != null; delivery = pollDelivery()) {
          if (!tryDeliver(delivery)) {
            replaceQueueByReload();
            if (delivery.isReload()) {
              endDrain(false);
              return;
            }
          }
        }
      }
    } finally {
      endDrain(true);
    }
  }

  private synchronized boolean tryBeginDrain() {
    if (drainingThread != null) {
      return false;
    }
    drainingThread = Thread.currentThread();
    if (hasLostDelivery) {
      replaceQueueByReload();
    }
    return true;
  }

  /** Does nothing if the drain of this thread has already ended. */
  private synchronized void endDrain(boolean isAbrupt) {
    if (Thread.currentThread().equals(drainingThread)) {
      drainingThread = null;
      hasLostDelivery = isAbrupt;
    }
  }

  private synchronized void replaceQueueByReload() {
    onReload(lastRevision);
  }

  /** Leaves the executor to the next tick, because the caller is a thread of the application. */
  private synchronized void scheduleReload() {
    isDrainRequested = true;
    idleTicks = RETRY_DELAY_TICKS;
    replaceQueueByReload();
  }

  private synchronized @Nullable Delivery pollDelivery() {
    Delivery delivery = deliveries.poll();
    if (delivery == null) {
      isDrainRequested = false;
      endDrain(false);
    } else {
      queuedBytes -= delivery.byteCount();
    }
    return delivery;
  }

  private boolean deliverCommits(ChangeBatch batch, IndexCatalog catalog) {
    ChangeCursor cursor = batch.openCursor();
    while (!isClosed && cursor.nextCommit()) {
      DefaultCommitEvent event = new DefaultCommitEvent(cursor, catalog, scopeCheck);
      if (event.hasChanges()) {
        listener.onCommit(event);
      }
      if (event.hasDecodeFailure()) {
        return false;
      }
      event.addDecodeFailureAction(this::scheduleReload);
    }
    return true;
  }

  private boolean deliverReload(long revision) {
    listener.onReload(revision);
    return true;
  }

  private boolean tryDeliver(Delivery delivery) {
    try {
      return isClosed || delivery.action().getAsBoolean();
    } catch (Throwable e) {
      LOGGER.error("A change listener failed, and will be told to reload", e);
      return false;
    }
  }
}
