package io.revmirror.server.service;

import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.runtime.Connection;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Bounds the memory of unanswered requests. Above its own limit a connection is not read, which
 * slows only that client. Above the limit of the whole node, large commits are refused.
 */
final class InFlightRequests {
  private static final long REQUEST_OVERHEAD_BYTES = 1 << 10;
  private static final long SMALL_CONNECTION_BYTES = 64 << 10;
  private static final long MAX_CONNECTION_BYTES = 8 << 20;
  private static final long MAX_NODE_BYTES = 256 << 20;

  private final Connection connection;
  private final AtomicLong nodeBytes;
  private final AtomicLong connectionBytes = new AtomicLong();

  InFlightRequests(Connection connection, AtomicLong nodeBytes) {
    this.connection = connection;
    this.nodeBytes = nodeBytes;
  }

  boolean canAdmit(long requestBytes) {
    return connectionBytes.get() + requestBytes <= SMALL_CONNECTION_BYTES
        || nodeBytes.get() <= MAX_NODE_BYTES;
  }

  /**
   * Counts a request, on the loop of the connection.
   *
   * @return the receiver of the reply, which any thread calls exactly once
   */
  Consumer<Message> beginRequest(long requestId, long requestBytes) {
    return beginRequest(requestId, requestBytes, false);
  }

  /** With {@code allowsDelayedReply}, a {@link Committed} reply may wait for a later flush. */
  Consumer<Message> beginRequest(long requestId, long requestBytes, boolean allowsDelayedReply) {
    long chargedBytes = requestBytes + REQUEST_OVERHEAD_BYTES;
    nodeBytes.addAndGet(chargedBytes);
    if (connectionBytes.addAndGet(chargedBytes) > MAX_CONNECTION_BYTES) {
      updateReadEnabled();
    }
    return reply -> {
      nodeBytes.addAndGet(-chargedBytes);
      long remainingBytes = connectionBytes.addAndGet(-chargedBytes);
      if (remainingBytes <= MAX_CONNECTION_BYTES
          && remainingBytes + chargedBytes > MAX_CONNECTION_BYTES) {
        connection.getEventLoop().execute(this::updateReadEnabled);
      }
      if (allowsDelayedReply && reply instanceof Committed) {
        connection.sendLazily(requestId, reply);
      } else {
        connection.send(requestId, reply);
      }
    };
  }

  private void updateReadEnabled() {
    connection.setReadEnabled(connectionBytes.get() <= MAX_CONNECTION_BYTES);
  }
}
