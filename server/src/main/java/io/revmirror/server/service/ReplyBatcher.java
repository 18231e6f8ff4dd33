package io.revmirror.server.service;

import io.revmirror.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Hands the replies of one core-loop iteration to each client loop as one task. Waking a thread
 * costs the core loop more than validating a transaction does. Confined to the core loop.
 */
final class ReplyBatcher {
  private final EventLoop coreLoop;
  private final Map<EventLoop, List<Runnable>> repliesByLoop = new LinkedHashMap<>();

  ReplyBatcher(EventLoop coreLoop) {
    this.coreLoop = coreLoop;
  }

  /** Runs {@code replySender} on {@code clientLoop}, after those that were added earlier. */
  void addReply(EventLoop clientLoop, Runnable replySender) {
    coreLoop.checkThread();
    if (repliesByLoop.isEmpty()) {
      coreLoop.execute(this::flushReplies);
    }
    repliesByLoop.computeIfAbsent(clientLoop, _ -> new ArrayList<>()).add(replySender);
  }

  private void flushReplies() {
    repliesByLoop.forEach((loop, replies) -> loop.execute(() -> replies.forEach(Runnable::run)));
    repliesByLoop.clear();
  }
}
