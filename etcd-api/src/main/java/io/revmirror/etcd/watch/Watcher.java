package io.revmirror.etcd.watch;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.Event;
import io.revmirror.etcd.api.KeyValue;
import io.revmirror.etcd.api.WatchCreateRequest;
import io.revmirror.etcd.api.WatchResponse;
import io.revmirror.etcd.call.EtcdErrors;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.stream.BatchSubscriber;
import io.revmirror.server.stream.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Converts the row changes in one key range to events. Confined to the loop of its stream. */
final class Watcher implements BatchSubscriber {
  /** A response ends at the first revision boundary after this size; a fragment ends at once. */
  private static final int RESPONSE_TARGET_BYTES = 1 << 20;

  private final StoreService store;
  private final EventLoop loop;
  private final WatchStream stream;
  private final WatchCreateRequest request;
  private final KeyRange range;
  private final boolean includesPuts;
  private final boolean includesDeletes;
  private final Subscription subscription;
  private final List<Event> pendingEvents = new ArrayList<>();
  private long pendingBytes;
  private long deliveredRevision;
  private boolean isWaitingForView;
  private boolean isClosed;

  /** Subscribes. {@code request} must have its final watch id and start revision. */
  Watcher(StoreService store, EventLoop loop, WatchStream stream, WatchCreateRequest request) {
    this.store = store;
    this.loop = loop;
    this.stream = stream;
    this.request = request;
    range = EtcdMessages.toKeyRange(request.getKey(), request.getRangeEnd());
    includesPuts = !request.getFiltersList().contains(WatchCreateRequest.FilterType.NOPUT);
    includesDeletes = !request.getFiltersList().contains(WatchCreateRequest.FilterType.NODELETE);
    deliveredRevision = Math.max(request.getStartRevision(), Engine.INITIAL_REVISION + 1) - 1;
    subscription = store.getFeed().watch(loop, deliveredRevision, this);
  }

  long getDeliveredRevision() {
    return deliveredRevision;
  }

  void resume() {
    subscription.resume();
  }

  void close() {
    isClosed = true;
    subscription.close();
  }

  void notifyProgress() {
    if (request.getProgressNotify() && deliveredRevision <= store.getFeed().getRevision()) {
      stream.sendResponse(
          WatchResponse.newBuilder().setWatchId(request.getWatchId()), deliveredRevision);
    }
  }

  @Override
  public boolean isWritable() {
    return !isWaitingForView && stream.isReady();
  }

  @Override
  public void onBatch(ChangeBatch batch) {
    // Previous values come from a local view, which may be behind the feed.
    CompletableFuture<?> viewReady =
        store.waitForRevision(request.getPrevKv() ? batch.getRevision() : 0);
    if (viewReady.isDone()) {
      stream.runGuarded(() -> deliverBatch(batch));
    } else {
      isWaitingForView = true;
      var _ = viewReady.thenRunAsync(() -> retryBatch(batch), loop);
    }
  }

  @Override
  public void onFailure(Failure failure) {
    if (failure.code() == ErrorCode.COMPACTED) {
      stream.cancelWatcher(request.getWatchId(), store.getFeed().getOldestRevision() + 1);
    } else {
      stream.closeWithError(EtcdErrors.fromFailure(failure));
    }
  }

  private void retryBatch(ChangeBatch batch) {
    isWaitingForView = false;
    if (!isClosed) {
      onBatch(batch);
      resume();
    }
  }

  private void deliverBatch(ChangeBatch batch) {
    ChangeCursor cursor = batch.openCursor();
    try (EngineView view = request.getPrevKv() ? store.openLocalView() : null) {
      while (cursor.nextCommit()) {
        if (cursor.getRevision() > deliveredRevision && !tryAddCommit(cursor, view)) {
          sendEvents(false);
          stream.cancelWatcher(
              request.getWatchId(), requireNonNull(view).getOldestRowRevision() + 1);
          return;
        }
        if (pendingBytes >= RESPONSE_TARGET_BYTES) {
          sendEvents(false);
        }
      }
    }
    sendEvents(false);
    deliveredRevision = batch.getRevision();
  }

  /**
   * Adds the events of the current commit, or returns false and adds none if they need previous
   * values that {@code view} no longer retains.
   */
  private boolean tryAddCommit(ChangeCursor cursor, @Nullable EngineView view) {
    long previousRevision = cursor.getRevision() - 1;
    while (cursor.nextChange()) {
      if (!matchesChange(cursor)) {
        continue;
      }
      if (view != null && previousRevision < view.getOldestRowRevision()) {
        return false;
      }
      if (request.getFragment() && pendingBytes >= RESPONSE_TARGET_BYTES) {
        sendEvents(true);
      }
      Event event =
          createEvent(
              cursor,
              view == null ? null : view.getRowsAt(previousRevision).getRow(cursor.copyKey()));
      pendingEvents.add(event);
      pendingBytes += event.getSerializedSize();
    }
    return true;
  }

  private boolean matchesChange(ChangeCursor cursor) {
    boolean isIncluded =
        (includesPuts && cursor.getType() == ChangeType.PUT_ROW)
            || (includesDeletes && cursor.getType() == ChangeType.DELETE_ROW);
    return isIncluded && range.contains(cursor.copyKey());
  }

  private static Event createEvent(ChangeCursor cursor, @Nullable StoredRow previousRow) {
    Event.Builder event = Event.newBuilder();
    if (cursor.getType() == ChangeType.PUT_ROW) {
      event.setKv(EtcdMessages.toKeyValue(cursor.copyRow()));
    } else {
      event
          .setType(Event.EventType.DELETE)
          .setKv(
              KeyValue.newBuilder()
                  .setKey(ByteString.copyFrom(cursor.copyKey()))
                  .setModRevision(cursor.getRevision()));
    }
    return (previousRow == null ? event : event.setPrevKv(EtcdMessages.toKeyValue(previousRow)))
        .build();
  }

  /** The header names the last event's revision, because some clients resume from the header. */
  private void sendEvents(boolean isFragment) {
    if (!pendingEvents.isEmpty()) {
      stream.sendResponse(
          WatchResponse.newBuilder()
              .setWatchId(request.getWatchId())
              .setFragment(isFragment)
              .addAllEvents(pendingEvents),
          pendingEvents.getLast().getKv().getModRevision());
      pendingEvents.clear();
      pendingBytes = 0;
    }
  }
}
