package io.revmirror.protocol.runtime;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.security.Identity;

/**
 * An ordered, bidirectional stream of messages. The other side receives a prefix of what was sent.
 * All methods but {@link #moveTo} are thread-safe, and none calls the handler inline.
 */
public interface Connection {
  /** The request id of a message that is neither a request nor a reply. */
  long PUSH_REQUEST_ID = 0;

  long MAX_LAZY_DELAY_NANOS = 100_000_000;

  /**
   * Encodes and queues {@code message}; one flush per loop iteration writes everything queued.
   * Messages sent before the connection opens wait for it; those sent after it closes are
   * discarded. A connection whose unsent bytes exceed a hard limit is closed, so senders of
   * unbounded data must observe {@link #isWritable()}.
   *
   * @throws io.revmirror.protocol.wire.FrameTooLargeException if the message exceeds the frame
   *     limit; nothing is sent and the connection stays usable
   */
  void send(long requestId, Message message);

  /**
   * Like {@link #send}, but {@code message} may wait up to {@link #MAX_LAZY_DELAY_NANOS} to share a
   * later flush.
   */
  default void sendLazily(long requestId, Message message) {
    send(requestId, message);
  }

  /**
   * Returns whether the connection is not closed and has few unsent bytes. After false, the handler
   * gets {@code onWritable} or {@code onClose}.
   */
  boolean isWritable();

  /** Returns whether the socket has yet to accept some sent bytes. */
  default boolean hasUnsentBytes() {
    return false;
  }

  /**
   * Returns whether a message is partly received, and its latest bytes arrived within {@code
   * maxIdleNanos}. It is always false on a transport that delivers messages whole.
   */
  default boolean isReceivingMessage(long maxIdleNanos) {
    return false;
  }

  /** Stops or resumes reading the socket. Messages that were already read are still delivered. */
  void setReadEnabled(boolean enabled);

  /**
   * Delivers all later events to {@code handler} on {@code loop}, starting with {@code onOpen}.
   * Must be called from {@code onMessage}. A large write continues on the loop that started it, so
   * a connection that may have one can move only while it {@linkplain #hasUnsentBytes has none}.
   */
  void moveTo(EventLoop loop, ConnectionHandler handler);

  /** Encodes and decodes all later messages with the fields that {@code version} has. */
  void setWireVersion(WireVersion version);

  /** Returns the version whose messages the other side knows. */
  WireVersion getWireVersion();

  /** Returns the identity of the other side. Valid once the connection has opened. */
  Identity getIdentity();

  /** Returns the address of the other side. */
  Endpoint getRemoteEndpoint();

  EventLoop getEventLoop();

  /** Writes as much queued data as the socket accepts at once, then closes. Idempotent. */
  void close();
}
