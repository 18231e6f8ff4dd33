package io.revmirror.server.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.stream.History;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link HistorySearch} per transaction id, for as long as requests ask for it. Confined
 * to the core loop.
 *
 * <p>A search can outlast a request. The request then gets {@code OVERLOADED}, which every client
 * repeats until its caller's timeout, and the repetition joins the same search. That is safe
 * because the id could no longer commit when the search began.
 */
final class HistorySearches {
  private static final int MAX_RUNNING_COUNT = 16;

  /** Below the client's reply timeout, after which it would close its connection. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(2);

  /** How long a search or its reply is kept after the last request. It covers a reconnection. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(4);

  private record Waiter(Consumer<Message> receiver, Cancellable timer) {}

  private final History history;
  private final EventLoop coreLoop;
  private final Map<TransactionId, SharedSearch> searchesById = new HashMap<>();
  private int runningCount;

  HistorySearches(History history, EventLoop coreLoop) {
    this.history = history;
    this.coreLoop = coreLoop;
  }

  /** Answers {@code receiver} once. {@code newSearch} runs only if {@code id} has no search yet. */
  void awaitReply(TransactionId id, HistorySearch newSearch, Consumer<Message> receiver) {
    SharedSearch shared = searchesById.get(id);
    if (shared != null) {
      shared.addWaiter(receiver);
    } else if (runningCount == MAX_RUNNING_COUNT) {
      receiver.accept(
          new Failure(ErrorCode.OVERLOADED, runningCount + " history searches are running"));
    } else {
      SharedSearch started = new SharedSearch(id, newSearch);
      searchesById.put(id, started);
      runningCount++;
      started.addWaiter(receiver);
      var _ = newSearch.start(history).thenAcceptAsync(started::onCompleted, coreLoop);
    }
  }

  private final class SharedSearch {
    final TransactionId id;
    final HistorySearch search;

    /** In the order of their timeouts. */
    final Queue<Waiter> waiters = new ArrayDeque<>();

    /** Set only if the search completed between two requests. */
    @Nullable Message undeliveredReply;

    /** Runs while there is no waiter. */
    @Nullable Cancellable retentionTimer;

    SharedSearch(TransactionId id, HistorySearch search) {
      this.id = id;
      this.search = search;
    }

    void addWaiter(Consumer<Message> receiver) {
      if (retentionTimer != null) {
        retentionTimer.cancel();
        retentionTimer = null;
      }
      if (undeliveredReply != null) {
        discardSearch();
        receiver.accept(undeliveredReply);
      } else {
        waiters.add(new Waiter(receiver, coreLoop.schedule(MAX_WAIT_NANOS, this::expireWaiter)));
      }
    }

    void expireWaiter() {
      Waiter waiter = waiters.remove();
      if (waiters.isEmpty()) {
        retentionTimer = coreLoop.schedule(RETENTION_NANOS, this::discardSearch);
      }
      waiter
          .receiver()
          .accept(
              new Failure(
                  ErrorCode.OVERLOADED,
                  "the history search for " + id + " is still running; repeat the request"));
    }

    void onCompleted(Message reply) {
      runningCount--;
      if (waiters.isEmpty()) {
        undeliveredReply = reply; // Unreachable if the search was discarded.
        return;
      }
      discardSearch();
      for (Waiter waiter : waiters) {
        waiter.timer().cancel();
        waiter.receiver().accept(reply);
      }
    }

    void discardSearch() {
      searchesById.remove(id);
      search.cancel();
    }
  }
}
