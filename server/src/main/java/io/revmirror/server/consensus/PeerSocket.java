package io.revmirror.server.consensus;

import io.revmirror.protocol.Message;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the events of a peer connection to its handler on the core loop, in order, whichever loop
 * reads and writes the socket.
 *
 * <p>That is normally the core loop itself, which spares each commit two hand-offs. The system
 * calls and the encryption for all followers take up to a third of a saturated leader's core loop,
 * so the sockets then move to a loop of their own. See journal/peer-socket-loop.md.
 */
final class PeerSocket implements ConnectionHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerSocket.class);

  private final EventLoop coreLoop;
  private final Supplier<EventLoop> socketLoop;
  private final ConnectionHandler handler;

  // Confined to the core loop.
  private boolean hasOpened;
  private boolean isClosed;

  /** {@code socketLoop} is thread-safe. The socket moves to its result at the next message. */
  PeerSocket(EventLoop coreLoop, Supplier<EventLoop> socketLoop, ConnectionHandler handler) {
    this.coreLoop = coreLoop;
    this.socketLoop = socketLoop;
    this.handler = handler;
  }

  /** Closes {@code connection}, and drops its messages that are queued for the core loop. */
  void close(Connection connection) {
    coreLoop.checkThread();
    isClosed = true;
    connection.close();
  }

  /** The first call is on the core loop. Each move causes another. */
  @Override
  public void onOpen(Connection connection) {
    if (coreLoop.isInEventLoop() && !hasOpened) {
      hasOpened = true;
      handler.onOpen(connection);
    }
  }

  @Override
  public void onMessage(Connection connection, long requestId, Message message) {
    EventLoop targetLoop = socketLoop.get();
    // The completion of a partial write would run on the former loop.
    boolean shouldMove = !targetLoop.isInEventLoop() && !connection.hasUnsentBytes();
    if (coreLoop.isInEventLoop()) {
      handler.onMessage(connection, requestId, message);
    } else {
      coreLoop.execute(() -> deliverQueuedMessage(connection, requestId, message));
    }
    if (shouldMove) {
      connection.moveTo(targetLoop, this);
    }
  }

  @Override
  public void onClose(Connection connection, @Nullable Throwable cause) {
    if (coreLoop.isInEventLoop()) {
      handler.onClose(connection, cause);
    } else {
      coreLoop.execute(() -> handler.onClose(connection, cause));
    }
  }

  private void deliverQueuedMessage(Connection connection, long requestId, Message message) {
    try {
      if (!isClosed) {
        handler.onMessage(connection, requestId, message);
      }
    } catch (RuntimeException | Error e) {
      LOGGER.warn("closing the connection with {}", connection.getRemoteEndpoint(), e);
      close(connection);
    }
  }
}
