package io.revmirror.etcd.watch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.etcd.call.EtcdErrors;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.server.stream.BatchSubscriber;
import io.revmirror.server.stream.ChangeFeed;
import io.revmirror.server.stream.Subscription;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Watchers of one stream that read the change feed together, batch by batch. Confined to the
 * stream's loop.
 *
 * <p>The state that matters is each watcher's delivered revision. So a group whose client stops
 * reading drops its subscription with the batches that it holds, and later subscribes again.
 */
final class WatcherGroup implements BatchSubscriber {
  /** Long enough that a client that keeps up does not cause repeated reads of the log. */
  private static final long STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(20);

  private final WatchContext context;
  private final ChangeFeed feed;
  private final WatchStream stream;
  private final ResponseSender sender;
  private final Set<Watcher> watchers = new LinkedHashSet<>();

  /** The watchers that have yet to finish {@link #pendingBatchId}. */
  private final Queue<Watcher> pendingWatchers = new ArrayDeque<>();

  private ChangedRows.@Nullable BatchId pendingBatchId;
  private @Nullable Subscription subscription;
  private @Nullable Cancellable stallTimer;
  private long revision;
  private boolean isWaitingForView;

  WatcherGroup(WatchContext context, WatchStream stream, ResponseSender sender) {
    this.context = context;
    this.stream = stream;
    this.sender = sender;
    feed = context.store().getFeed();
  }

  /** Returns a committed revision through which every watcher has sent its events. */
  long getRevision() {
    return watchers.isEmpty() ? feed.getRevision() : revision;
  }

  boolean isEmpty() {
    return watchers.isEmpty();
  }

  List<Watcher> getWatchers() {
    return List.copyOf(watchers);
  }

  /** Call {@link #resumeSending} afterward. */
  void addWatcher(Watcher watcher) {
    revision = getRevision();
    watchers.add(watcher);
    if (watcher.getDeliveredRevision() < revision) {
      revision = watcher.getDeliveredRevision();
      closeSubscription();
    } else if (pendingBatchId != null) {
      pendingWatchers.add(watcher);
    }
  }

  void removeWatcher(Watcher watcher) {
    if (watchers.remove(watcher) && watchers.isEmpty()) {
      closeSubscription();
    }
  }

  void resumeSending() {
    if (watchers.isEmpty() || !canSend()) {
      return;
    }
    cancelStallTimer();
    sendPendingRows();
    if (subscription == null && !watchers.isEmpty()) {
      subscription = feed.watch(context.loop(), revision, this);
    }
    if (subscription != null) {
      subscription.resume();
    }
  }

  @Override
  public boolean isWritable() {
    return canSend() && pendingBatchId == null;
  }

  @Override
  public void onBatch(ChangeBatch batch) {
    stream.runGuarded(
        () -> {
          if (batch.skipsRevisions()) {
            cancelSkippedWatchers(batch);
          }
          if (!watchers.isEmpty()) {
            pendingBatchId = context.rowCache().addBatch(batch);
            pendingWatchers.addAll(watchers);
            sendPendingRows();
          }
        });
  }

  /**
   * A watcher that continues after a skipped revision may have seen commits that a recovery lost.
   */
  private void cancelSkippedWatchers(ChangeBatch batch) {
    for (Watcher watcher : getWatchers()) {
      long deliveredRevision = watcher.getDeliveredRevision();
      if (deliveredRevision > batch.getBaseRevision()
          && deliveredRevision + 1 < batch.getFirstRevision()) {
        stream.cancelWatcher(watcher.getId(), batch.getFirstRevision());
      }
    }
  }

  @Override
  public void onFailure(Failure failure) {
    if (failure.code() == ErrorCode.COMPACTED) {
      stream.runGuarded(this::skipCompactedHistory);
    } else {
      stream.closeWithError(EtcdErrors.fromFailure(failure));
    }
  }

  private void skipCompactedHistory() {
    closeSubscription();
    revision = feed.getStoredRevision();
    for (Watcher watcher : getWatchers()) {
      if (watcher.getDeliveredRevision() < revision) {
        stream.cancelWatcher(watcher.getId(), feed.getOldestRevision() + 1);
      }
    }
    stream.runOnLoop(stream::resumeSending);
  }

  /** Starts the stall timer if the client is behind. */
  private boolean canSend() {
    boolean isReady = sender.isReady();
    if (!isReady && stallTimer == null) {
      stallTimer = context.loop().schedule(STALL_TIMEOUT_NANOS, this::closeSubscription);
    }
    return isReady && !isWaitingForView && stream.canSendRows();
  }

  private void sendPendingRows() {
    while (pendingBatchId != null) {
      long batchRevision = pendingBatchId.revision();
      ChangedRows rows = context.rowCache().findRows(pendingBatchId);
      Watcher watcher = pendingWatchers.peek();
      if (watcher == null) {
        pendingBatchId = null;
        revision = batchRevision;
        stream.onGroupAdvanced();
      } else if (watcher.getDeliveredRevision() >= batchRevision || !watchers.contains(watcher)) {
        pendingWatchers.remove();
      } else if (rows == null) {
        closeSubscription(); // A new subscription delivers the evicted batch again.
      } else if (canSend()) {
        sendNextResponse(watcher, rows);
      } else {
        return;
      }
    }
  }

  private void sendNextResponse(Watcher watcher, ChangedRows rows) {
    ChangeBatch batch = rows.getBatch();
    EncodedEvents.Selection selection = watcher.selectChanges(rows);
    if (selection.ordinals().isEmpty()) {
      watcher.markDelivered(batch.getRevision());
      return;
    }
    // Previous values come from a local view, which may be behind the feed.
    CompletableFuture<?> published =
        context.store().waitForRevision(selection.includesPreviousRows() ? batch.getRevision() : 0);
    if (!published.isDone()) {
      isWaitingForView = true;
      var _ = published.thenRun(() -> stream.runOnLoop(this::onViewPublished));
      return;
    }
    try {
      EncodedEvents events = getEvents(batch, selection);
      sender.sendEvents(watcher.getId(), events);
      watcher.markDelivered(events.getLastRevision());
    } catch (EventEncoder.PreviousRowsException e) {
      stream.cancelWatcher(watcher.getId(), e.getCompactRevision());
    }
  }

  private EncodedEvents getEvents(ChangeBatch batch, EncodedEvents.Selection selection)
      throws EventEncoder.PreviousRowsException {
    EncodedEvents events = context.memory().findEvents(selection);
    if (events != null) {
      return events;
    }
    try (EngineView view =
        selection.includesPreviousRows() ? context.store().openLocalView() : null) {
      return new EventEncoder(selection, view, context.store().getLeases()).encodeEvents(batch);
    }
  }

  private void onViewPublished() {
    isWaitingForView = false;
    resumeSending();
  }

  private void closeSubscription() {
    cancelStallTimer();
    pendingBatchId = null;
    pendingWatchers.clear();
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }

  private void cancelStallTimer() {
    if (stallTimer != null) {
      stallTimer.cancel();
      stallTimer = null;
    }
  }
}
