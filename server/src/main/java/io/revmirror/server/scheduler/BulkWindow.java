package io.revmirror.server.scheduler;

import java.util.ArrayDeque;

/**
 * Bounds the large operations that the leader has accepted but its engine has not published, and
 * with them the queues in replication and in the engine that a transaction or a read can meet.
 */
final class BulkWindow {
  private static final int CAPACITY_BYTES = 512 << 10;

  private record Entry(long revision, long costBytes) {}

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long usedBytes;

  void addOperation(long revision, long costBytes) {
    entries.add(new Entry(revision, costBytes));
    usedBytes += costBytes;
  }

  /** Releases the operations up to {@code publishedRevision}, and returns whether another fits. */
  boolean hasCapacity(long publishedRevision) {
    while (!entries.isEmpty() && entries.getFirst().revision() <= publishedRevision) {
      usedBytes -= entries.removeFirst().costBytes();
    }
    return usedBytes < CAPACITY_BYTES;
  }
}
