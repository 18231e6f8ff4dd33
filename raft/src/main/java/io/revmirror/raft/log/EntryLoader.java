package io.revmirror.raft.log;

import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogRead;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Tracks asynchronous reads of uncached entries: at most one read or result per consumer. */
final class EntryLoader {
  private final Set<Integer> waitingConsumerIds = new HashSet<>();
  private final Map<Integer, List<LogEntry>> resultsByConsumerId = new HashMap<>();
  private final List<LogRead> newReads = new ArrayList<>();
  private long completedReadCount;

  /** Returns loaded entries that are still in the log, or requests them and returns none. */
  List<LogEntry> takeOrRequest(LogRead read, TermMap terms) {
    List<LogEntry> loaded =
        Objects.requireNonNullElse(resultsByConsumerId.remove(read.consumerId()), List.of());
    // The log may have been truncated, or the consumer may have moved, since the read began.
    List<LogEntry> entries = new ArrayList<>();
    for (LogEntry entry : loaded) {
      if (entry.index() == read.fromIndex() + entries.size()
          && entry.index() <= read.toIndex()
          && terms.contains(entry.index(), entry.term())) {
        entries.add(entry);
      }
    }
    if (entries.isEmpty() && waitingConsumerIds.add(read.consumerId())) {
      newReads.add(read);
    }
    return entries;
  }

  void completeRead(LogRead read, List<LogEntry> entries) {
    completedReadCount++;
    waitingConsumerIds.remove(read.consumerId());
    resultsByConsumerId.put(read.consumerId(), entries);
  }

  boolean isReading() {
    return !waitingConsumerIds.isEmpty();
  }

  long getCompletedReadCount() {
    return completedReadCount;
  }

  List<LogRead> drainReads() {
    List<LogRead> reads = List.copyOf(newReads);
    newReads.clear();
    return reads;
  }
}
