package io.revmirror.client;

import io.revmirror.engine.model.Keys;
import java.util.Arrays;
import java.util.Objects;

/**
 * A row with its revisions. These are all 0 for a row that the reading transaction has written.
 *
 * @param table the table through which the row was read
 * @param rawKey the whole key, with the prefix of {@code table}
 * @param value the decoded value
 * @param createRevision the revision of the first put since the key's last deletion. A commit that
 *     deletes the key and then puts it creates a new row, with version 1.
 * @param modRevision the revision of the last write
 * @param version the number of commits that have written the row, including the one that created it
 */
public record Row<T>(
    Table<T> table, byte[] rawKey, T value, long createRevision, long modRevision, long version) {

  /** Returns the key without the prefix of the table. Use {@link #rawKey()} for binary keys. */
  public String key() {
    return table.toKey(rawKey);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Row<?> row
        && modRevision == row.modRevision
        && Arrays.equals(rawKey, row.rawKey)
        && Objects.deepEquals(value, row.value);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(rawKey) + Long.hashCode(modRevision);
  }

  @Override
  public String toString() {
    Object displayValue = value instanceof byte[] bytes ? Keys.toDisplayString(bytes) : value;
    return Keys.toDisplayString(rawKey) + "=" + displayValue + " (modRevision " + modRevision + ")";
  }
}
