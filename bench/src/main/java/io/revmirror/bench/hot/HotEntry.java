package io.revmirror.bench.hot;

/**
 * How transactions read the hot entry.
 *
 * @param rowCount the number of rows that the entry is filled with at the start of a phase
 */
public record HotEntry(Read read, int rowCount) {
  /** The call that reads the entry. */
  public enum Read {
    COUNT,
    FIND
  }
}
