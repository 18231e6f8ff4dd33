package io.revmirror.raft.log;

import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogRead;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The newest entries of the log. Only durable entries are evicted. */
final class EntryCache {
  private final NavigableMap<Long, LogEntry> entriesByIndex = new TreeMap<>();
  private final long maxBytes;
  private long sizeBytes;

  EntryCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  void add(LogEntry entry) {
    entriesByIndex.put(entry.index(), entry);
    sizeBytes += entry.getSizeBytes();
  }

  /** Returns the entries that {@code read} asks for, which must be cached. */
  List<LogEntry> getEntries(LogRead read) {
    List<LogEntry> entries = new ArrayList<>();
    long totalBytes = 0;
    for (LogEntry entry :
        entriesByIndex.subMap(read.fromIndex(), true, read.toIndex(), true).values()) {
      totalBytes += entry.getSizeBytes();
      if (!entries.isEmpty() && totalBytes > read.maxBytes()) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  List<LogEntry> getEntriesAfter(long index) {
    return List.copyOf(entriesByIndex.tailMap(index, false).values());
  }

  /** Returns the first cached index, or {@link Long#MAX_VALUE}. */
  long getFirstIndex() {
    return entriesByIndex.isEmpty() ? Long.MAX_VALUE : entriesByIndex.firstKey();
  }

  boolean isOverLimit() {
    return sizeBytes > maxBytes;
  }

  void evictThrough(long durableIndex) {
    evictThrough(durableIndex, maxBytes);
  }

  void evictThrough(long durableIndex, long retainedBytes) {
    while (sizeBytes > retainedBytes && entriesByIndex.firstKey() <= durableIndex) {
      sizeBytes -= entriesByIndex.pollFirstEntry().getValue().getSizeBytes();
    }
  }

  void truncateAfter(long index) {
    while (!entriesByIndex.isEmpty() && entriesByIndex.lastKey() > index) {
      sizeBytes -= entriesByIndex.pollLastEntry().getValue().getSizeBytes();
    }
  }
}
