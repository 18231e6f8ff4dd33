package io.revmirror.client;

import java.util.Optional;

/**
 * The change of one row in a {@link FeedCommit}. Each call decodes a new copy of its row, and
 * throws a {@link RejectedException} if the table cannot decode it.
 */
public interface FeedChange<T> {
  /** Returns the key without the prefix of the table. */
  String getKey();

  /** Returns the whole key. */
  byte[] getRawKey();

  /** Returns the row after the commit, or empty if it was deleted. */
  Optional<Row<T>> getRow();

  /**
   * Returns the row before the commit, or empty if there was none.
   *
   * @throws IllegalStateException if the feed has {@linkplain FeedOptions#withPreviousRows none}
   */
  Optional<Row<T>> getPreviousRow();
}
