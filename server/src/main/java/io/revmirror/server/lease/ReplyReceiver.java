package io.revmirror.server.lease;

import io.revmirror.protocol.Message;
import java.util.function.Consumer;

/** Receives the one reply to a request, on the core loop. */
@FunctionalInterface
public interface ReplyReceiver extends Consumer<Message> {
  /**
   * Tells that the reply will ask for a retry at {@code revision}, which has not committed yet. A
   * mirror can then request that revision from its source while it is being replicated.
   */
  default void announceRetry(long revision) {}
}
