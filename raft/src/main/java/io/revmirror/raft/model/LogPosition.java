package io.revmirror.raft.model;

/**
 * The index and term of a log entry. They identify the whole log up to that entry. Positions are
 * ordered by term, then index: a log with a greater last position is more up to date.
 */
public record LogPosition(long index, long term) implements Comparable<LogPosition> {
  /** The position before the first entry. */
  public static final LogPosition ZERO = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
