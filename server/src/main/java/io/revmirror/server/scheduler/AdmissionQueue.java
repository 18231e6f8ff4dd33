package io.revmirror.server.scheduler;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;

/**
 * A bounded queue that shares the leader between clients by bytes (self-clocked fair queueing).
 * Each operation is tagged with the virtual time at which it would finish if all waiting clients
 * were served at one byte rate, and the lowest tag runs first. A small transaction therefore
 * overtakes another client's bulk commit, and each client's operations keep their order.
 */
final class AdmissionQueue {
  /** The fixed cost of an operation, expressed in bytes. */
  private static final int OVERHEAD_BYTES = 512;

  private static final long MAX_CLIENT_BYTES = 16 << 20;

  /** Above this total only clients with nothing queued are admitted, up to twice the total. */
  private static final long MAX_SHARED_BYTES = 64 << 20;

  /** A queued operation. {@code arrivalIndex} breaks ties. */
  record Entry(
      Operation operation,
      long clientId,
      long costBytes,
      long finishTag,
      long arrivalIndex,
      long arrivalNanos) {}

  private static final class ClientQueue {
    long queuedBytes;
    long lastFinishTag;
  }

  private final PriorityQueue<Entry> entries =
      new PriorityQueue<>(
          Comparator.comparingLong(Entry::finishTag).thenComparingLong(Entry::arrivalIndex));

  private final Map<Long, ClientQueue> clients = new HashMap<>();
  private long virtualTime;
  private long totalBytes;
  private long arrivalCount;

  /** Queues {@code operation}, or returns false if the queue has no room for this client. */
  boolean offer(long clientId, long requestBytes, Operation operation, long nowNanos) {
    ClientQueue client = clients.get(clientId);
    if (client == null) {
      if (totalBytes >= 2 * MAX_SHARED_BYTES) {
        return false;
      }
      client = new ClientQueue();
      client.lastFinishTag = virtualTime;
      clients.put(clientId, client);
    } else if (client.queuedBytes >= MAX_CLIENT_BYTES || totalBytes >= MAX_SHARED_BYTES) {
      return false;
    }
    long costBytes = requestBytes + OVERHEAD_BYTES;
    client.queuedBytes += costBytes;
    client.lastFinishTag += costBytes;
    totalBytes += costBytes;
    entries.add(
        new Entry(operation, clientId, costBytes, client.lastFinishTag, arrivalCount++, nowNanos));
    return true;
  }

  Entry removeNext() {

    Entry entry = entries.remove();
    virtualTime = entry.finishTag();
    totalBytes -= entry.costBytes();
    ClientQueue client = Objects.requireNonNull(clients.get(entry.clientId()));
    client.queuedBytes -= entry.costBytes();
    if (client.queuedBytes == 0) {
      clients.remove(entry.clientId());
    }
    return entry;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }
}
