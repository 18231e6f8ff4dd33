package io.revmirror.raft;

import io.revmirror.raft.model.LogEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The sizes of the requests that one follower has been sent and has not synced yet. */
final class InFlightWindow {
  private record Request(long lastIndex, long sizeBytes) {}

  private final Deque<Request> requests = new ArrayDeque<>();
  private final long maxBytes;
  private long sizeBytes;

  InFlightWindow(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  boolean isFull() {
    return sizeBytes >= maxBytes;
  }

  void add(List<LogEntry> entries) {
    long requestBytes = 0;
    for (LogEntry entry : entries) {
      requestBytes += entry.getSizeBytes();
    }
    requests.addLast(new Request(entries.getLast().index(), requestBytes));
    sizeBytes += requestBytes;
  }

  void removeThrough(long index) {
    while (!requests.isEmpty() && requests.getFirst().lastIndex() <= index) {
      sizeBytes -= requests.removeFirst().sizeBytes();
    }
  }

  void removeAfter(long index) {
    while (!requests.isEmpty() && requests.getLast().lastIndex() > index) {
      sizeBytes -= requests.removeLast().sizeBytes();
    }
  }
}
