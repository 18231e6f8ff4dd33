package io.revmirror.client;

import java.util.Optional;

/**
 * The change of one row in a commit.
 *
 * @param table the table through which the change was read
 * @param rawKey the whole key, with the prefix of {@code table}
 * @param row the row after the commit, or empty if it was deleted
 */
public record RowChange<T>(Table<T> table, byte[] rawKey, Optional<Row<T>> row) {

  /** Returns the key without the prefix of the table. */
  public String key() {
    return table.toKey(rawKey);
  }
}
