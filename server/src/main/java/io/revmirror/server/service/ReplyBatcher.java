package io.revmirror.server.service;

import io.revmirror.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Hands the replies of one core-loop iteration to each client loop as one task. Waking a thread
 * costs the core loop more than validating a transaction does. Confined to the core loop.
 */
final class ReplyBatcher {
  /** The replies for one client loop. */
  final class Outbox {
    private final EventLoop clientLoop;
    private List<Runnable> replies = new ArrayList<>();

    private Outbox(EventLoop clientLoop) {
      this.clientLoop = clientLoop;
    }

    /** Runs {@code replySender} on the client loop, after those that were added earlier. */
    void addReply(Runnable replySender) {
      if (replies.isEmpty()) {
        coreLoop.checkThread();
        coreLoop.execute(this::flushReplies);
      }
      replies.add(replySender);
    }

    private void flushReplies() {
      List<Runnable> flushed = replies;
      replies = new ArrayList<>();
      clientLoop.execute(() -> flushed.forEach(Runnable::run));
    }
  }

  private final EventLoop coreLoop;
  private final Map<EventLoop, Outbox> outboxesByLoop = new ConcurrentHashMap<>();

  ReplyBatcher(EventLoop coreLoop) {
    this.coreLoop = coreLoop;
  }

  /** Thread-safe. */
  Outbox getOutbox(EventLoop clientLoop) {
    return outboxesByLoop.computeIfAbsent(clientLoop, Outbox::new);
  }
}
