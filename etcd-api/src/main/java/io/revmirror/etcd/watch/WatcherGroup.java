package io.revmirror.etcd.watch;

import static java.util.Objects.requireNonNull;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Watchers of one stream that read the change feed together, batch by batch. Confined to the
 * stream's loop.
 *
 * <p>The state that matters is each watcher's delivered revision. So a group whose client stops
 * reading drops its subscription with the batches that it holds, and later subscribes again.
 *
 * <p>A group that has caught up with the {@link BatchDispatcher} is <em>synchronized</em>: it has
 * no subscription, shares the dispatcher's revision, and gets only the batches that match. It
 * leaves that state for each such batch, and subscribes again if it falls behind meanwhile.
 */
final class WatcherGroup implements BatchSubscriber, BatchDispatcher.Listener {
  /** Long enough that a client that keeps up does not cause repeated reads of the log. */
  private static final long STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(20);

  private record Registration(
      RangeIndex.Entry<Watcher> entry, BatchDispatcher.Registration range) {}

  private final WatchContext context;
  private final BatchDispatcher dispatcher;
  private final ChangeFeed feed;
  private final WatchStream stream;
  private final ResponseSender sender;
  private final Map<Watcher, Registration> watchers = new LinkedHashMap<>();
  private final RangeIndex<Watcher> watchersByRange = new RangeIndex<>();

  /** The watchers that have yet to finish {@link #pendingBatchId}. */
  private final Queue<Watcher> pendingWatchers = new ArrayDeque<>();

  private ChangedRows.@Nullable BatchId pendingBatchId;
  private @Nullable Subscription subscription;
  private @Nullable Cancellable stallTimer;
  private long revision;
  private boolean isSynchronized;
  private boolean isWaitingForView;

  /** The last watcher that {@link #hasWatcherAhead} has found. */
  private @Nullable Watcher watcherAhead;

  WatcherGroup(WatchContext context, WatchStream stream, ResponseSender sender) {
    this.context = context;
    this.stream = stream;
    this.sender = sender;
    dispatcher = context.dispatcher();
    feed = context.store().getFeed();
  }

  /** Returns a committed revision through which every watcher has sent its events. */
  long getRevision() {
    if (watchers.isEmpty()) {
      return feed.getRevision();
    }
    return isSynchronized ? Math.max(revision, dispatcher.getRevision()) : revision;
  }

  boolean isEmpty() {
    return watchers.isEmpty();
  }

  List<Watcher> getWatchers() {
    return List.copyOf(watchers.keySet());
  }

  /**
   * Returns whether a watcher is past {@link #getRevision}, in constant time while one stays so.
   */
  boolean hasWatcherAhead() {
    long currentRevision = getRevision();
    Predicate<Watcher> isAhead = watcher -> watcher.getDeliveredRevision() > currentRevision;
    if (watcherAhead == null
        || !watchers.containsKey(watcherAhead)
        || !isAhead.test(watcherAhead)) {
      watcherAhead = watchers.keySet().stream().filter(isAhead).findFirst().orElse(null);
    }
    return watcherAhead != null;
  }

  /** Call {@link #resumeSending} afterward. */
  void addWatcher(Watcher watcher) {
    revision = getRevision();
    if (watcher.getDeliveredRevision() < revision) {
      recordDeliveredRevisions();
      revision = watcher.getDeliveredRevision();
      isSynchronized = false;
      closeSubscription();
    } else if (pendingBatchId != null) {
      pendingWatchers.add(watcher);
    }
    watchers.put(
        watcher,
        new Registration(
            watchersByRange.addEntry(watcher.getRange(), watcher),
            dispatcher.addRange(watcher.getRange(), this)));
  }

  void removeWatcher(Watcher watcher) {
    if (!watchers.containsKey(watcher)) {
      return;
    }
    watcher.markDelivered(getRevision());
    Registration registration = requireNonNull(watchers.remove(watcher));
    watchersByRange.removeEntry(registration.entry());
    registration.range().close();
    if (watchers.isEmpty()) {
      isSynchronized = false;
      closeSubscription();
    }
  }

  void resumeSending() {
    if (watchers.isEmpty() || isSynchronized || !canSend()) {
      return;
    }
    cancelStallTimer();
    sendPendingRows();
    trySynchronize();
    if (subscription == null && !watchers.isEmpty() && !isSynchronized) {
      subscription = dispatcher.subscribeAfter(revision, this);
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
            ChangedRows rows = dispatcher.getRowCache().addBatch(batch);
            pendingBatchId = rows.getId();
            watchersByRange.visitMatches(rows.getSortedKeys(), pendingWatchers::add);
            sendPendingRows();
          }
        });
  }

  @Override
  public boolean acceptBatch(ChangeBatch batch) {
    boolean isAccepted = isSynchronized && revision < batch.getRevision();
    if (isAccepted) {
      leaveDispatcher();
    }
    return isAccepted;
  }

  @Override
  public void onDispatchedBatch(ChangeBatch batch) {
    onBatch(batch);
  }

  @Override
  public void onDispatchGap() {
    leaveDispatcher();
    stream.runOnLoop(stream::resumeSending);
  }

  private void trySynchronize() {
    if (pendingBatchId == null && !watchers.isEmpty() && revision >= dispatcher.getRevision()) {
      closeSubscription();
      isSynchronized = true;
    }
  }

  private void leaveDispatcher() {
    revision = getRevision();
    isSynchronized = false;
  }

  /** Call it before {@link #revision} changes other than by a batch. */
  private void recordDeliveredRevisions() {
    watchers.keySet().forEach(watcher -> watcher.markDelivered(revision));
  }

  /**
   * A watcher that continues after a skipped revision may have seen commits that a recovery lost.
   */
  private void cancelSkippedWatchers(ChangeBatch batch) {
    for (Watcher watcher : getWatchers()) {
      long deliveredRevision = Math.max(revision, watcher.getDeliveredRevision());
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
    recordDeliveredRevisions();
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
      ChangedRows rows = dispatcher.getRowCache().findRows(pendingBatchId);
      Watcher watcher = pendingWatchers.peek();
      if (watcher == null) {
        pendingBatchId = null;
        revision = batchRevision;
        trySynchronize();
        stream.onGroupAdvanced();
      } else if (watcher.getDeliveredRevision() >= batchRevision
          || !watchers.containsKey(watcher)) {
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
