package io.revmirror.server.service;

import static java.util.Objects.requireNonNullElse;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.read.ViewRequest;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.server.consensus.FailureReplies;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The server-side views of one connection. Confined to its loop.
 *
 * <p>A view id keeps its revision, or its failure, until the client closes it, so an expired view
 * is never reopened at another revision. Reads wait while the connection is unwritable, which
 * bounds the replies in memory. The engine bounds the old row versions that views retain.
 *
 * <p>Long scans run on a worker, one at a time, because the loop also carries commits and streams.
 */
@SuppressWarnings("ReferenceEquality") // A future identifies its view.
final class ConnectionViews {
  private static final int MAX_VIEW_COUNT = 8192;

  private record PendingRead(
      CompletableFuture<EngineView> view, ViewRequest request, Consumer<Message> receiver) {}

  private final Supplier<CompletableFuture<EngineView>> viewOpener;
  private final Connection connection;
  private final BooleanSupplier isGateOpen;
  private final Supplier<@Nullable Failure> accessCheck;
  private final ViewReader reader;
  private final Map<Long, CompletableFuture<EngineView>> viewsById = new LinkedHashMap<>();
  private final Deque<PendingRead> readyReads = new ArrayDeque<>();
  private final Deque<PendingRead> longScans = new ArrayDeque<>();
  private final Executor scanExecutor;

  /** The view that the worker is reading. Closing it waits for the worker. */
  private @Nullable CompletableFuture<EngineView> scannedView;

  private boolean isClosed;

  /** {@code accessCheck} runs on any thread after each read, and its refusal replaces the reply. */
  ConnectionViews(
      Supplier<CompletableFuture<EngineView>> viewOpener,
      Executor scanExecutor,
      Connection connection,
      BooleanSupplier isGateOpen,
      Supplier<@Nullable Failure> accessCheck) {
    this.isGateOpen = isGateOpen;
    this.accessCheck = accessCheck;
    this.viewOpener = viewOpener;
    this.scanExecutor = scanExecutor;
    this.connection = connection;
    reader = new ViewReader(connection.getIdentity());
  }

  void handleRequest(ViewRequest request, Consumer<Message> receiver) {
    if (viewsById.size() >= MAX_VIEW_COUNT && !viewsById.containsKey(request.viewId())) {
      receiver.accept(
          new Failure(
              ErrorCode.OVERLOADED, "a connection may hold at most " + MAX_VIEW_COUNT + " views"));
      return;
    }
    CompletableFuture<EngineView> view =
        viewsById.computeIfAbsent(request.viewId(), _ -> viewOpener.get());
    PendingRead read = new PendingRead(view, request, receiver);
    if (view.isDone()) {
      enqueueRead(read);
    } else {
      DiskTasks.handleResult(
          view, connection.getEventLoop(), _ -> enqueueRead(read), _ -> enqueueRead(read));
    }
  }

  void answerReadyRequests() {
    connection.getEventLoop().checkThread();
    while (!readyReads.isEmpty() && canAnswer()) {
      PendingRead read = readyReads.removeFirst();
      read.receiver().accept(executeRead(read));
    }
    while (scannedView == null && !longScans.isEmpty() && canAnswer()) {
      PendingRead scan = longScans.removeFirst();
      if (isViewOpen(scan)) {
        scannedView = scan.view();
        scanExecutor.execute(() -> answerLongScan(scan));
      } else {
        scan.receiver().accept(executeRead(scan));
      }
    }
  }

  /** Fails the reads that wait for the {@link RowGate}. Their views stay open. */
  void failWaitingRequests(Failure failure) {
    for (Deque<PendingRead> queue : List.of(readyReads, longScans)) {
      while (!queue.isEmpty()) {
        queue.removeFirst().receiver().accept(failure);
      }
    }
  }

  void closeView(long viewId) {
    CompletableFuture<EngineView> view = viewsById.remove(viewId);
    if (view != null && view != scannedView) {
      var _ = view.thenAccept(EngineView::close);
    }
  }

  void closeAllViews() {
    isClosed = true;
    List.copyOf(viewsById.keySet()).forEach(this::closeView);
    answerReadyRequests();
  }

  private boolean canAnswer() {
    return isClosed || (connection.isWritable() && isGateOpen.getAsBoolean());
  }

  private void enqueueRead(PendingRead read) {
    if (read.view().isCompletedExceptionally() && connection.isWritable()) {
      read.receiver().accept(executeRead(read)); // A failure holds no rows.
      return;
    }
    (isLongScan(read) ? longScans : readyReads).addLast(read);
    answerReadyRequests();
  }

  private static boolean isLongScan(PendingRead read) {
    try {
      return ViewReader.isLongRead(read.view().join(), read.request());
    } catch (RuntimeException _) {
      return false; // The read itself reports the failure.
    }
  }

  /** Runs on a worker. */
  private void answerLongScan(PendingRead scan) {
    scan.receiver().accept(readView(scan));
    connection
        .getEventLoop()
        .execute(
            () -> {
              scannedView = null;
              if (!isViewOpen(scan)) {
                scan.view().join().close();
              }
              answerReadyRequests();
            });
  }

  private Message executeRead(PendingRead read) {
    return isViewOpen(read)
        ? readView(read)
        : new Failure(ErrorCode.CLOSED, "view " + read.request().viewId() + " is closed");
  }

  /** A closed view's id may belong to another view by now. */
  private boolean isViewOpen(PendingRead read) {
    return read.view() == viewsById.get(read.request().viewId());
  }

  private Message readView(PendingRead read) {
    try {
      Message reply = reader.executeRead(read.view().join(), read.request());
      return requireNonNullElse(accessCheck.get(), reply);
    } catch (RuntimeException e) {
      return FailureReplies.fromException(e);
    }
  }
}
