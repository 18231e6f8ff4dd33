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
import io.revmirror.etcd.call.Http2Call;
import io.revmirror.protocol.Failure;
import io.revmirror.server.service.RowGate;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.stream.ChangeFeed;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The watchers of one gRPC stream. Its state belongs to one event loop.
 *
 * <p>Nothing is queued for a slow client: watchers pull from the change feed, and the next request
 * is read, only while the stream is ready for more responses. Watchers that replay history have
 * their own group, so they do not delay the others.
 *
 * <p>Clients resume every watcher from a progress notification. One that is too high loses events,
 * and one below an earlier response repeats them. So it is deferred until all its watchers are at
 * the same revision.
 */
final class WatchStream implements StreamObserver<WatchRequest> {
  private static final long NO_WATCH_ID = -1;
  private static final int MAX_WATCHER_COUNT = 10_000;
  private static final long TICK_NANOS = SECONDS.toNanos(1);
  private static final int PROGRESS_INTERVAL_TICKS = 10;

  private final WatchContext context;
  private final StoreService store;
  private final ServerCallStreamObserver<WatchResponse> call;
  private final Http2Call transport;
  private final Caller caller;
  private final ResponseSender sender;
  private final RowGate rowGate;
  private final WatcherGroup synced;
  private final WatcherGroup unsynced;
  private final Map<Long, Watcher> watchersById = new HashMap<>();
  private final Runnable progressTask;
  private List<WatcherGroup> sendOrder;

  /** The lowest revision that answers the pending progress requests, or 0 if there is none. */
  private long requestedProgressRevision;

  private boolean isPeriodicProgressDue;
  private long nextWatchId;
  private long tickCount;
  private boolean isAwaitingRequest;
  private boolean isClosed;

  WatchStream(
      WatchContext context,
      ServerCallStreamObserver<WatchResponse> call,
      Http2Call transport,
      Caller caller) {
    this.context = context;
    this.call = call;
    this.transport = transport;
    this.caller = caller;
    store = context.store();
    sender =
        new ResponseSender(
            context, transport, caller.identity(), () -> runOnLoop(this::resumeSending));
    rowGate =
        new RowGate(store, caller.identity(), context.loop(), _ -> runGuarded(this::resumeSending));
    synced = new WatcherGroup(context, this, sender);
    unsynced = new WatcherGroup(context, this, sender);
    progressTask = () -> runGuarded(this::onGroupAdvanced);
    sendOrder = List.of(synced, unsynced);
  }

  @Override
  public void onNext(WatchRequest request) {
    var _ =
        waitUntilAnswerable(request)
            .whenComplete(
                (_, exception) ->
                    runOnLoop(
                        exception == null ? () -> handleRequest(request) : this::closeAsLagging));
  }

  @Override
  public void onError(Throwable cause) {
    runOnLoop(this::releaseWatchers);
  }

  /** The client sends no more requests, but its watchers continue. */
  @Override
  public void onCompleted() {}

  void runOnLoop(Runnable task) {
    context.loop().execute(() -> runGuarded(task));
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

  /** The groups take turns to go first, so neither can starve the other. */
  void resumeSending() {
    awaitNextRequest();
    sendOrder = sendOrder.reversed();
    sendOrder.forEach(WatcherGroup::resumeSending);
    onGroupAdvanced();
  }

  /** After false, {@link #resumeSending} follows or the stream ends. */
  boolean canSendRows() {
    return rowGate.isOpen();
  }

  void onGroupAdvanced() {
    if (!unsynced.isEmpty() && unsynced.getRevision() >= synced.getRevision()) {
      for (Watcher watcher : unsynced.getWatchers()) {
        unsynced.removeWatcher(watcher);
        synced.addWatcher(watcher);
      }
      runOnLoop(this::resumeSending);
    }
    if ((requestedProgressRevision != 0 || isPeriodicProgressDue)
        && !isClosed
        && sender.isReady()) {
      sendProgress();
      if (requestedProgressRevision != 0 || isPeriodicProgressDue) {
        // A batch that matches no watcher advances a group without a call.
        context.dispatcher().runAfterNextBatch(progressTask);
      }
    }
  }

  void tick() {
    context.loop().schedule(TICK_NANOS, () -> runGuarded(this::tick));
    Failure revocation = store.checkRevocation(caller.identity());
    if (revocation != null) {
      closeWithError(Status.UNAUTHENTICATED.withDescription(revocation.message()));

    } else if (caller.requiresLeader() && context.leaderMonitor().isLeaderLost()) {
      closeWithError(EtcdErrors.NO_LEADER);
    } else if (++tickCount % PROGRESS_INTERVAL_TICKS == 0) {
      isPeriodicProgressDue = true;
      resumeSending();
    }
  }

  /**
   * Ends a watcher. A positive {@code compactRevision} is the lowest revision that can be watched.
   * As in etcd, the header then has revision 0.
   */
  void cancelWatcher(long watchId, long compactRevision) {
    Watcher watcher = watchersById.remove(watchId);
    if (watcher != null) {
      releaseWatcher(watcher);
      sender.sendResponse(
          WatchResponse.newBuilder()
              .setWatchId(watchId)
              .setCanceled(true)
              .setCompactRevision(compactRevision),
          compactRevision > 0 ? 0 : store.getFeed().getRevision());
    }
  }

  void closeWithError(Status status) {
    if (!isClosed) {
      releaseWatchers();
      transport.runAfterMessages(() -> call.onError(status.asRuntimeException()));
    }
  }

  void releaseWatchers() {
    isClosed = true;
    watchersById.values().forEach(this::releaseWatcher);
    watchersById.clear();
    context.dispatcher().cancelTask(progressTask);
  }

  private void releaseWatcher(Watcher watcher) {
    synced.removeWatcher(watcher);
    unsynced.removeWatcher(watcher);
    context.memory().releaseWatcher(watcher.getRetainedBytes());
  }

  /**
   * A node first catches up if it may be behind what the creator of a watcher has seen. A current
   * node does not wait, because a write that follows the request could then precede the start of
   * the watcher.
   */
  private CompletableFuture<?> waitUntilAnswerable(WatchRequest request) {
    long startRevision = request.getCreateRequest().getStartRevision();
    boolean mayBeBehind =
        startRevision == 0 ? store.isLagging() : startRevision - 1 > store.getFeed().getRevision();
    if (!request.hasCreateRequest()) {
      return context.revisions().getLocalRevision();
    }
    return mayBeBehind
        ? context.revisions().getLinearizableRevision()
        : context.revisions().getRevisionForRows(caller.identity());
  }

  /**
   * etcd's Go client ends its watchers after {@code NO_LEADER}, and resumes them after other
   * causes.
   */
  private void closeAsLagging() {
    closeWithError(
        caller.requiresLeader() && context.leaderMonitor().isLeaderLost()
            ? EtcdErrors.NO_LEADER
            : Status.UNAVAILABLE.withDescription(
                "NOT_READY: node " + store.getNodeId() + " has not caught up with a majority"));
  }

  private void handleRequest(WatchRequest request) {
    switch (request.getRequestUnionCase()) {
      case CREATE_REQUEST -> createWatcher(replaceEmptyKey(request.getCreateRequest()));
      case CANCEL_REQUEST -> cancelWatcher(request.getCancelRequest().getWatchId(), 0);
      case PROGRESS_REQUEST -> requestedProgressRevision = store.getFeed().getRevision();
      case REQUESTUNION_NOT_SET -> {}
    }
    isAwaitingRequest = false;
    resumeSending();
  }

  private void awaitNextRequest() {
    if (!isAwaitingRequest && sender.isReady()) {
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
    long revision = store.getFeed().getRevision();
    String refusal = findRefusal(request);
    if (refusal == null && !context.memory().tryChargeWatcher(Watcher.estimateBytes(request))) {
      refusal = "LIMIT_EXCEEDED: node " + store.getNodeId() + " has too many watchers";
    }
    if (refusal != null) {
      sender.sendResponse(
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
    Watcher watcher = new Watcher(watchId, startRevision, request);
    watchersById.put(watchId, watcher);
    sender.sendResponse(WatchResponse.newBuilder().setWatchId(watchId).setCreated(true), revision);

    long compactRevision = Math.max(context.revisions().getCompactRevision(), findOldestStart());
    if (startRevision < compactRevision) {
      cancelWatcher(watchId, compactRevision);
    } else if (startRevision > Math.min(revision, synced.getRevision())) {
      synced.addWatcher(watcher);
    } else {
      unsynced.addWatcher(watcher);
    }
  }

  /**
   * As in etcd, a watcher may start at the revision of a compaction. A native one drops that commit
   * too, so this holds only while its batch remains: its deletes cannot be derived from the rows.
   */
  private long findOldestStart() {
    ChangeFeed feed = store.getFeed();
    long oldestRevision = feed.getOldestRevision();
    return oldestRevision == Engine.INITIAL_REVISION
            || oldestRevision > feed.getStoredRevision()
            || feed.findRecentBatch(oldestRevision - 1) != null
        ? oldestRevision
        : oldestRevision + 1;
  }

  private @Nullable String findRefusal(WatchCreateRequest request) {
    KeyRange range = EtcdMessages.toKeyRange(request.getKey(), request.getRangeEnd());
    if (range.isEmpty()) {
      return "mvcc: watcher range is empty";
    }
    if (!caller.identity().canReadRange(range)) {
      caller.onDenied().run();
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

  private void sendProgress() {
    long revision = synced.getRevision();
    if (revision < Math.max(sender.getMaxHeaderRevision(), requestedProgressRevision)) {
      return;
    }
    if (requestedProgressRevision != 0 && unsynced.isEmpty() && !synced.hasWatcherAhead()) {
      requestedProgressRevision = 0;
      sender.sendResponse(WatchResponse.newBuilder().setWatchId(NO_WATCH_ID), revision);
    }
    if (isPeriodicProgressDue) {
      isPeriodicProgressDue = false;
      synced.getWatchers().stream()
          .filter(
              watcher -> watcher.notifiesProgress() && watcher.getDeliveredRevision() <= revision)
          .forEach(
              watcher ->
                  sender.sendResponse(
                      WatchResponse.newBuilder().setWatchId(watcher.getId()), revision));
    }
  }
}
