package io.revmirror.server.log;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A sparse in-memory index of the durable log, by entry index and by revision. Recovery and the
 * writer build it from the same groups. Thread-safe; no I/O happens under its lock.
 */
public final class LogIndex {
  private static final int EXTENT_BYTES = 256 << 10;

  private static final class Segment {
    private final long number;
    private long fileBytes;
    private long writtenBytes;
    private boolean isAllocated = true;
    private long lastIndex;

    private Segment(long number) {
      this.number = number;
    }
  }

  private final List<Segment> segments = new ArrayList<>();
  private final NavigableMap<Long, Extent> extentsByFirstIndex = new TreeMap<>();

  /** The entry index of each extent's first batch with commits, by that batch's base revision. */
  private final NavigableMap<Long, Long> indexesByBaseRevision = new TreeMap<>();

  private final NavigableMap<Long, Long> termsByFirstIndex = new TreeMap<>(Map.of(0L, 0L));
  private final TailRevisions tailRevisions = new TailRevisions();
  private long baseIndex;
  private long lastIndex;

  LogIndex() {}

  /** Returns the base revision of the oldest batch, or {@link Long#MAX_VALUE} if there is none. */
  public synchronized long getFirstRevision() {
    return indexesByBaseRevision.isEmpty() ? Long.MAX_VALUE : indexesByBaseRevision.firstKey();
  }

  /** Returns the revision of the newest batch, or 0 if there is none. */
  public synchronized long getLastRevision() {
    return tailRevisions.getLastRevision();
  }

  public synchronized LogPosition getLastPosition() {
    return getPosition(lastIndex);
  }

  public synchronized long getFileBytes() {
    return segments.stream().mapToLong(segment -> segment.fileBytes).sum();
  }

  /** Returns the part of {@link #getFileBytes} that takes no space, or that the log can fill. */
  public synchronized long getUnwrittenBytes() {
    return segments.stream()
        .filter(segment -> !segment.isAllocated || segment == segments.getLast())
        .mapToLong(segment -> segment.fileBytes - segment.writtenBytes)
        .sum();
  }

  /** Records that the last segment was not prewritten, so that its file has only its groups. */
  synchronized void markLastSegmentUnallocated() {
    segments.getLast().isAllocated = false;
  }

  /** Returns the size of the segments that a compaction through {@code throughIndex} keeps. */
  public synchronized long getFileBytesAfter(long throughIndex) {
    return segments.stream()
        .dropWhile(segment -> segment.lastIndex <= throughIndex && segment != segments.getLast())
        .mapToLong(segment -> segment.fileBytes)
        .sum();
  }

  /** Returns whether {@code position} is the base of the log or one of its entries. */
  public synchronized boolean containsPosition(LogPosition position) {
    return position.index() >= baseIndex
        && position.index() <= lastIndex
        && getPosition(position.index()).equals(position);
  }

  /** Returns an index that precedes the entry which produced {@code revision}. */
  public synchronized long findIndexBeforeRevision(long revision) {
    Map.Entry<Long, Long> entry = indexesByBaseRevision.lowerEntry(revision);
    return entry == null ? 0 : entry.getValue() - 1;
  }

  /** Returns the index through which the log must be compacted to fit into {@code maxBytes}. */
  public synchronized long findIndexForSize(long maxBytes) {
    long excessBytes = getFileBytes() - maxBytes;
    long index = 0;
    for (Segment segment : segments) {
      if (excessBytes > 0) {
        excessBytes -= segment.fileBytes;
        index = segment.lastIndex;
      }
    }
    return index;
  }

  public synchronized long getBaseIndex() {
    return baseIndex;
  }

  synchronized long getLastIndex() {
    return lastIndex;
  }

  synchronized LogPosition getPosition(long index) {
    if (index < baseIndex || index > lastIndex) {
      throw new IllegalArgumentException(
          "log index " + index + " is outside " + baseIndex + ".." + lastIndex);
    }
    return new LogPosition(index, termsByFirstIndex.floorEntry(index).getValue());
  }

  synchronized @Nullable Extent findExtent(long index) {
    Map.Entry<Long, Extent> entry = extentsByFirstIndex.floorEntry(index);
    return entry == null || index > entry.getValue().lastIndex() ? null : entry.getValue();
  }

  /** Returns the extent that holds the revision after {@code revision}, if the log has it. */
  synchronized @Nullable Extent findExtentAfterRevision(long revision) {
    Map.Entry<Long, Long> entry = indexesByBaseRevision.floorEntry(revision);
    return entry == null ? null : findExtent(entry.getValue());
  }

  /**
   * Adds a durable group. One that does not continue the log must be a reset or start a segment.
   */
  synchronized void addGroup(
      EntryGroup group, long segmentNumber, long fileOffset, int groupBytes, long fileBytes) {
    LogPosition base = group.base();
    if (group.isReset() || segments.isEmpty() || base.index() < baseIndex) {
      discardEntriesAfter(0);
      baseIndex = base.index();
      termsByFirstIndex.put(base.index(), base.term());
    } else if (base.index() < lastIndex) {
      discardEntriesAfter(base.index());
    }
    lastIndex = group.getLastIndex();
    if (segments.isEmpty() || segments.getLast().number != segmentNumber) {
      segments.add(new Segment(segmentNumber));
    }
    segments.getLast().fileBytes = Math.max(fileBytes, fileOffset + groupBytes);
    segments.getLast().writtenBytes = fileOffset + groupBytes;
    segments.getLast().lastIndex = lastIndex;
    if (!group.entries().isEmpty()) {
      Extent extent =
          appendToExtent(
              new Extent(segmentNumber, fileOffset, groupBytes, base.index() + 1, lastIndex));
      for (LogEntry entry : group.entries()) {
        indexEntry(entry, extent);
      }
    }
  }

  /**
   * Removes the leading segments that hold no entry after {@code throughIndex}, but never the last
   * segment. Returns their numbers in ascending order.
   */
  synchronized List<Long> removeSegments(long throughIndex) {
    List<Long> numbers = new ArrayList<>();
    while (segments.size() > 1 && segments.getFirst().lastIndex <= throughIndex) {
      Segment segment = segments.removeFirst();
      numbers.add(segment.number);
      baseIndex = Math.max(baseIndex, segment.lastIndex);
    }
    extentsByFirstIndex.headMap(baseIndex, true).clear();
    termsByFirstIndex.headMap(termsByFirstIndex.floorKey(baseIndex)).clear();
    while (!indexesByBaseRevision.isEmpty()
        && indexesByBaseRevision.firstEntry().getValue() <= baseIndex) {
      indexesByBaseRevision.pollFirstEntry();
    }
    return numbers;
  }

  private Extent appendToExtent(Extent added) {
    Extent last = findExtent(added.firstIndex() - 1);
    boolean hasRoom =
        last != null
            && last.segmentNumber() == added.segmentNumber()
            && last.sizeBytes() < EXTENT_BYTES;
    Extent extent =
        hasRoom
            ? requireNonNull(last).resize(last.sizeBytes() + added.sizeBytes(), added.lastIndex())
            : added;
    extentsByFirstIndex.put(extent.firstIndex(), extent);
    return extent;
  }

  private void indexEntry(LogEntry entry, Extent extent) {
    if (entry.term() != termsByFirstIndex.lastEntry().getValue()) {
      termsByFirstIndex.put(entry.index(), entry.term());
    }
    if (entry.type() != EntryType.COMMAND) {
      return;
    }
    tailRevisions.addBatch(entry.index(), ChangeBatch.readRevision(entry.payload()));
    if (getLastIndexedBatch() < extent.firstIndex()) {
      ChangeBatch batch = ChangeBatch.decode(entry.payload());
      if (batch.hasCommits()) {
        indexesByBaseRevision.put(batch.getBaseRevision(), entry.index());
      }
    }
  }

  private long getLastIndexedBatch() {
    return indexesByBaseRevision.isEmpty() ? 0 : indexesByBaseRevision.lastEntry().getValue();
  }

  private void discardEntriesAfter(long index) {
    segments.forEach(segment -> segment.lastIndex = Math.min(segment.lastIndex, index));
    tailRevisions.discardBatchesAfter(index);
    termsByFirstIndex.tailMap(index, false).clear();
    extentsByFirstIndex.tailMap(index, false).clear();
    Extent last = findExtent(index);
    if (last != null) {
      extentsByFirstIndex.put(last.firstIndex(), last.resize(last.sizeBytes(), index));
    }
    while (getLastIndexedBatch() > index) {
      indexesByBaseRevision.pollLastEntry();
    }
  }
}
