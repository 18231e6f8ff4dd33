package io.revmirror.server.retrylock;

import io.revmirror.protocol.Message;
import java.util.function.Consumer;

/** Receives the one reply to a request, on the core loop. */
@FunctionalInterface
public interface ReplyReceiver extends Consumer<Message> {
  /** Tells that the request waits for a hot entry. */
  default void onDeferred() {}
}
