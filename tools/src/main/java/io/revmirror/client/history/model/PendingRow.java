package io.revmirror.client.history.model;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A row that a {@code Revert} would restore.
 *
 * @param revision that of the row's last selected change
 * @param currentValue empty if the row is absent now
 * @param restoredValue empty if the revert deletes the row
 * @param joinedEntries the index entries that the row is not in now, and would be in again. A
 *     revocation that queried one of them since {@code revision} did not find the row.
 */
public record PendingRow(
    byte[] rawKey,
    long revision,
    Optional<byte[]> currentValue,
    Optional<byte[]> restoredValue,
    List<IndexEntry> joinedEntries) {
  @Override
  public boolean equals(Object other) {
    return other instanceof PendingRow row
        && Arrays.equals(rawKey, row.rawKey)
        && revision == row.revision
        && Arrays.equals(currentValue.orElse(null), row.currentValue.orElse(null))
        && Arrays.equals(restoredValue.orElse(null), row.restoredValue.orElse(null))
        && joinedEntries.equals(row.joinedEntries);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(rawKey);
  }
}
