package io.revmirror.etcd.watch;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.revmirror.engine.Engine;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Limits;
import io.revmirror.etcd.api.WatchCreateRequest;
import io.revmirror.etcd.api.WatchRequest;
import io.revmirror.etcd.api.WatchResponse;
import io.revmirror.etcd.call.Caller;
import io.revmirror.etcd.call.EtcdErrors;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.service.StoreService;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The watchers of one gRPC stream. Its state belongs to one event loop.
 *
 * <p>Nothing is queued for a slow client: watchers pull from the change feed, and the next request
 * is read, only while the stream is ready for more responses.
 */
final class WatchStream implements StreamObserver<WatchRequest> {
  private static final long NO_WATCH_ID = -1;
  private static final int MAX_WATCHER_COUNT = 10_000;
  private static final long TICK_NANOS = SECONDS.toNanos(1);
  private static final int PROGRESS_INTERVAL_TICKS = 10;
  private static final int MAX_LEADERLESS_TICKS = 3;

  private final StoreService store;
  private final EventLoop loop;
  private final ServerCallStreamObserver<WatchResponse> call;
  private final Caller caller;
  private final LinkedHashMap<Long, Watcher> watchersById = new LinkedHashMap<>();
  private long nextWatchId;
  private long tickCount;
  private int leaderlessTicks;
  private boolean isAwaitingRequest;
  private boolean isClosed;

  WatchStream(
      StoreService store,
      EventLoop loop,
      ServerCallStreamObserver<WatchResponse> call,
      Caller caller) {
    this.store = store;
    this.loop = loop;
    this.call = call;
    this.caller = caller;
  }

  @Override
  public void onNext(WatchRequest request) {
    runOnLoop(() -> handleRequest(request));
  }

  @Override
  public void onError(Throwable cause) {
    runOnLoop(this::releaseWatchers);
  }

  /** The client sends no more requests, but its watchers continue. */
  @Override
  public void onCompleted() {}

  void runOnLoop(Runnable task) {
    loop.execute(() -> runGuarded(task));
  }

  /** An exception ends the stream, so that a watcher never continues after a gap. */
  void runGuarded(Runnable task) {
    if (isClosed) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException e) {
      closeWithError(EtcdErrors.fromException(e));
    }
  }

  boolean isReady() {
    return !isClosed && call.isReady();
  }

  void sendResponse(WatchResponse.Builder response, long revision) {
    if (!isClosed) {
      call.onNext(response.setHeader(EtcdMessages.createHeader(store, revision)).build());
    }
  }

  /** Each watcher that has run moves to the end, so a busy one cannot starve the others. */
  void resumeSending() {
    awaitNextRequest();
    for (int remaining = watchersById.size(); remaining > 0 && isReady(); remaining--) {
      Map.Entry<Long, Watcher> first = watchersById.firstEntry();
      watchersById.putLast(first.getKey(), first.getValue());
      first.getValue().resume();
    }
  }

  void tick() {
    loop.schedule(TICK_NANOS, () -> runGuarded(this::tick));
    leaderlessTicks = store.getTopology().leaderId() == 0 ? leaderlessTicks + 1 : 0;
    if (System.currentTimeMillis() > caller.expiryMillis()) {
      closeWithError(Status.UNAUTHENTICATED.withDescription("the client certificate has expired"));
    } else if (caller.requiresLeader() && leaderlessTicks >= MAX_LEADERLESS_TICKS) {
      closeWithError(EtcdErrors.NO_LEADER);
    } else if (++tickCount % PROGRESS_INTERVAL_TICKS == 0 && isReady()) {
      watchersById.values().forEach(Watcher::notifyProgress);
    }
  }

  /**
   * Ends a watcher. A positive {@code compactRevision} is the lowest revision that can be watched.
   */
  void cancelWatcher(long watchId, long compactRevision) {
    Watcher watcher = watchersById.remove(watchId);
    if (watcher != null) {
      watcher.close();
      sendResponse(
          WatchResponse.newBuilder()
              .setWatchId(watchId)
              .setCanceled(true)
              .setCompactRevision(compactRevision),
          store.getFeed().getRevision());
    }
  }

  void closeWithError(Status status) {
    if (!isClosed) {
      releaseWatchers();
      call.onError(status.asRuntimeException());
    }
  }

  void releaseWatchers() {
    isClosed = true;
    watchersById.values().forEach(Watcher::close);
    watchersById.clear();
  }

  private void handleRequest(WatchRequest request) {
    switch (request.getRequestUnionCase()) {
      case CREATE_REQUEST -> createWatcher(replaceEmptyKey(request.getCreateRequest()));
      case CANCEL_REQUEST -> cancelWatcher(request.getCancelRequest().getWatchId(), 0);
      case PROGRESS_REQUEST -> sendProgress();
      case REQUESTUNION_NOT_SET -> {}
    }
    isAwaitingRequest = false;
    awaitNextRequest();
  }

  private void awaitNextRequest() {
    if (!isAwaitingRequest && isReady()) {
      isAwaitingRequest = true;
      call.request(1);
    }
  }

  /** etcd reads the empty key of a watcher as the smallest valid key. */
  private static WatchCreateRequest replaceEmptyKey(WatchCreateRequest request) {
    return request.getKey().isEmpty()
        ? request.toBuilder().setKey(ByteString.copyFrom(new byte[1])).build()
        : request;
  }

  private void createWatcher(WatchCreateRequest request) {
    store.requireVerified();
    long revision = store.getFeed().getRevision();
    String refusal = findRefusal(request);
    if (refusal != null) {
      sendResponse(
          WatchResponse.newBuilder()
              .setWatchId(NO_WATCH_ID)
              .setCreated(true)
              .setCanceled(true)
              .setCancelReason(refusal),
          revision);
      return;
    }
    while (watchersById.containsKey(nextWatchId)) {
      nextWatchId++;
    }
    long watchId = request.getWatchId() != 0 ? request.getWatchId() : nextWatchId++;
    long startRevision =
        request.getStartRevision() != 0 ? request.getStartRevision() : revision + 1;
    sendResponse(WatchResponse.newBuilder().setWatchId(watchId).setCreated(true), revision);
    watchersById.put(
        watchId,
        new Watcher(
            store,
            loop,
            this,
            request.toBuilder().setWatchId(watchId).setStartRevision(startRevision).build()));

    long oldestRevision = store.getFeed().getOldestRevision();
    long compactRevision =
        Math.max(
            store.getCompactRevision(),
            oldestRevision == Engine.INITIAL_REVISION ? oldestRevision : oldestRevision + 1);
    if (startRevision < compactRevision) {
      cancelWatcher(watchId, compactRevision);
    }
  }

  private @Nullable String findRefusal(WatchCreateRequest request) {
    KeyRange range = EtcdMessages.toKeyRange(request.getKey(), request.getRangeEnd());
    if (range.isEmpty()) {
      return "mvcc: watcher range is empty";
    }
    if (!caller.identity().canReadRange(range)) {
      return EtcdErrors.PERMISSION_DENIED.getDescription();
    }
    if (request.getWatchId() != 0 && watchersById.containsKey(request.getWatchId())) {
      return "mvcc: duplicate watch ID provided on the WatchStream";
    }
    if (request.getSerializedSize() > 3 * Limits.MAX_KEY_BYTES) {
      return "KEY_TOO_LARGE: a key has at most " + Limits.MAX_KEY_BYTES + " bytes";
    }
    return watchersById.size() < MAX_WATCHER_COUNT
        ? null
        : "LIMIT_EXCEEDED: a stream may have at most " + MAX_WATCHER_COUNT + " watchers";
  }

  /** Reports the revision up to which every watcher of the stream has sent its events. */
  private void sendProgress() {
    long revision = store.getFeed().getRevision();
    for (Watcher watcher : List.copyOf(watchersById.values())) {
      watcher.resume();
      revision = Math.min(revision, watcher.getDeliveredRevision());
    }
    sendResponse(WatchResponse.newBuilder().setWatchId(NO_WATCH_ID), revision);
  }
}
