package io.revmirror.raft.log;

import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.LogSummary;
import java.util.ArrayList;
import java.util.List;

/** The term of every retained log index, stored as one position per term. */
final class TermMap {
  /** The base of the log, followed by the first position of each later term. */
  private final List<LogPosition> termStarts;

  private long lastIndex;

  TermMap(LogSummary summary) {
    termStarts = new ArrayList<>(summary.getTermStarts());
    lastIndex = summary.getLastPosition().index();
  }

  long getBaseIndex() {
    return termStarts.getFirst().index();
  }

  long getLastIndex() {
    return lastIndex;
  }

  boolean contains(long index, long term) {
    return index >= getBaseIndex() && index <= lastIndex && getTerm(index) == term;
  }

  long getTerm(long index) {
    if (index < getBaseIndex() || index > lastIndex) {
      throw new IllegalArgumentException(
          "index " + index + " is outside the log [" + getBaseIndex() + ", " + lastIndex + "]");
    }
    int offset = termStarts.size() - 1;
    while (termStarts.get(offset).index() > index) {
      offset--;
    }
    return termStarts.get(offset).term();
  }

  /** Returns the last index not past {@code limit} in either index or term, or else the base. */
  long findIndexNotAfter(LogPosition limit) {
    long index = Math.min(limit.index(), lastIndex);
    for (LogPosition start : termStarts.reversed()) {
      if (start.term() <= limit.term()) {
        break;
      }
      index = Math.min(index, start.index() - 1);
    }
    return Math.max(index, getBaseIndex());
  }

  void append(long term) {
    lastIndex++;
    if (term != termStarts.getLast().term()) {
      termStarts.add(new LogPosition(lastIndex, term));
    }
  }

  void truncateAfter(long index) {
    termStarts.removeIf(start -> start.index() > index);
    lastIndex = index;
  }

  void compactThrough(long index) {
    LogPosition base = new LogPosition(index, getTerm(index));
    termStarts.removeIf(start -> start.index() <= index);
    termStarts.addFirst(base);
  }

  void reset(LogPosition base) {
    termStarts.clear();
    termStarts.add(base);
    lastIndex = base.index();
  }
}
