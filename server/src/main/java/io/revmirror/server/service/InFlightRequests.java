package io.revmirror.server.service;

import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.trace.TraceReply;
import io.revmirror.server.scheduler.MemoryBudget;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Bounds the memory of unanswered requests. Above its own limit a connection is not read, which
 * slows only that client. The client library stays below that limit. Above its share of the node's
 * budget, its large commits are refused.
 */
final class InFlightRequests {
  private static final long REQUEST_OVERHEAD_BYTES = 1 << 10;
  private static final long SMALL_CONNECTION_BYTES = 64 << 10;
  private static final long MAX_CONNECTION_BYTES = 64 << 20;

  /** All client loops share the budget, so it is charged in whole units, rounded down. */
  private static final long BUDGET_UNIT_BYTES = 16 << 10;

  private final AtomicLong heldBytes = new AtomicLong();
  private final Connection connection;
  private final long clientId;
  private final MemoryBudget nodeBudget;
  private final AuditLog auditLog;

  InFlightRequests(
      Connection connection, long clientId, MemoryBudget nodeBudget, AuditLog auditLog) {
    this.auditLog = auditLog;
    this.connection = connection;
    this.clientId = clientId;
    this.nodeBudget = nodeBudget;
  }

  /** {@code footprint} is the heap that the request takes. */
  boolean canAdmit(long footprint) {
    return nodeBudget.tryMakeRoom(clientId, footprint)
        || heldBytes.get() + footprint <= SMALL_CONNECTION_BYTES;
  }

  /**
   * Counts a request, on the loop of the connection.
   *
   * @return the receiver of the reply, which any thread calls exactly once
   */
  Consumer<Message> beginRequest(long requestId, long requestBytes) {
    return beginRequest(requestId, requestBytes, requestBytes, false);
  }

  /** With {@code allowsDelayedReply}, a successful reply may wait for a later flush. */
  Consumer<Message> beginRequest(
      long requestId, long requestBytes, long footprint, boolean allowsDelayedReply) {
    long paddingBytes = footprint - requestBytes;
    addNodeBytes(paddingBytes);
    long chargedBytes = requestBytes + REQUEST_OVERHEAD_BYTES;
    if (addHeldBytes(chargedBytes) > MAX_CONNECTION_BYTES) {
      updateReadEnabled();
    }
    return reply -> {
      addNodeBytes(-paddingBytes);
      long remainingBytes = addHeldBytes(-chargedBytes);
      if (remainingBytes <= MAX_CONNECTION_BYTES
          && remainingBytes + chargedBytes > MAX_CONNECTION_BYTES) {
        connection.getEventLoop().execute(this::updateReadEnabled);
      }
      if (allowsDelayedReply && (reply instanceof Committed || reply instanceof TraceReply)) {
        connection.sendLazily(requestId, reply);
      } else {
        auditLog.logReply(connection, reply);
        connection.send(requestId, reply);
      }
    };
  }

  /** Returns what the connection then holds. */
  private long addHeldBytes(long byteCount) {
    long sum = heldBytes.addAndGet(byteCount);
    long unitCount = sum / BUDGET_UNIT_BYTES - (sum - byteCount) / BUDGET_UNIT_BYTES;
    addNodeBytes(unitCount * BUDGET_UNIT_BYTES);
    return sum;
  }

  private void addNodeBytes(long byteCount) {
    if (byteCount != 0) {
      nodeBudget.addBytes(clientId, byteCount);
    }
  }

  private void updateReadEnabled() {
    connection.setReadEnabled(heldBytes.get() <= MAX_CONNECTION_BYTES);
  }
}
