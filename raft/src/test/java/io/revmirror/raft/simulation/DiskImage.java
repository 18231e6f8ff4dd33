package io.revmirror.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.model.HardState;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.LogRead;
import io.revmirror.raft.model.LogSummary;
import io.revmirror.raft.model.Marker;
import io.revmirror.raft.model.RecoveredState;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The synced contents of a data directory. */
public final class DiskImage {
  HardState hardState = HardState.LOST;
  Checkpoint checkpoint = Checkpoint.EMPTY;
  LogPosition commitHint = LogPosition.ZERO;
  private LogPosition base = LogPosition.ZERO;
  private final NavigableMap<Long, LogEntry> entries = new TreeMap<>();

  DiskImage copy() {
    DiskImage copy = new DiskImage();
    copy.hardState = hardState;
    copy.checkpoint = checkpoint;
    copy.commitHint = commitHint;
    copy.base = base;
    copy.entries.putAll(entries);
    return copy;
  }

  long getLastIndex() {
    return base.index() + entries.size();
  }

  boolean contains(LogPosition position) {
    LogEntry entry = entries.get(position.index());
    return position.index() <= checkpoint.getIndex()
        || (entry != null && entry.term() == position.term());
  }

  void truncateFrom(long index) {
    entries.tailMap(index, true).clear();
  }

  void append(LogEntry entry) {
    assertThat(entry.index()).as("appended index").isEqualTo(getLastIndex() + 1);
    entries.put(entry.index(), entry);
  }

  void reset(LogPosition newBase) {
    entries.clear();
    base = newBase;
  }

  void compactThrough(long index) {
    if (index > base.index()) {
      base = entries.get(index).getPosition();
      entries.headMap(index, true).clear();
    }
  }

  List<LogEntry> readEntries(LogRead read, int maxCount) {
    return entries.containsKey(read.fromIndex())
        ? entries.subMap(read.fromIndex(), read.toIndex() + 1).values().stream()
            .limit(maxCount)
            .toList()
        : List.of();
  }

  /** Leaves what storage would salvage from a corrupt log and, at random, a corrupt hard state. */
  void corrupt(RandomGenerator random) {
    hardState = random.nextBoolean() ? HardState.LOST : hardState.withDamaged(true);
    truncateFrom(base.index() + 1 + random.nextInt(entries.size() + 1));
  }

  RecoveredState recoverState(Marker marker) {
    LogSummary summary = new LogSummary(base);
    entries.values().forEach(summary::add);
    return new RecoveredState(hardState, checkpoint.metadata(), summary, marker);
  }
}
