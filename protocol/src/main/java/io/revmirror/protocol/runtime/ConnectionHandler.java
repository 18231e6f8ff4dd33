package io.revmirror.protocol.runtime;

import io.revmirror.protocol.Message;
import org.jspecify.annotations.Nullable;

/**
 * Receives the events of a connection, on its event loop. An exception from a callback closes the
 * connection.
 */
public interface ConnectionHandler {
  /** Called before any message, when the connection is established and authenticated. */
  default void onOpen(Connection connection) {}

  void onMessage(Connection connection, long requestId, Message message);

  /** Called about once a second while the bytes of one incomplete message keep arriving. */
  default void onPartialMessage(Connection connection) {}

  /** Called when {@link Connection#isWritable()} has become true again. */
  default void onWritable(Connection connection) {}

  /**
   * Called last and exactly once, also after a local close or a failed connection attempt.
   *
   * @param cause null if either side closed the connection normally
   */
  default void onClose(Connection connection, @Nullable Throwable cause) {}
}
