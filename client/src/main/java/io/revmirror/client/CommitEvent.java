package io.revmirror.client;

import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One commit, as a {@link ChangeListener} receives it. */
public final class CommitEvent {
  private record RawChange(byte[] key, @Nullable StoredRow row) {}

  private final long revision;
  private final TransactionId transactionId;
  private final Optional<CommitOrigin> origin;
  private final List<RawChange> changes = new ArrayList<>();
  private volatile boolean hasDecodeFailure;

  /** Copies the row changes of the current commit of {@code cursor}. */
  CommitEvent(ChangeCursor cursor) {
    revision = cursor.getRevision();
    transactionId = cursor.getTransactionId();
    origin = cursor.getOrigin();
    while (cursor.nextChange()) {
      if (cursor.getType() == ChangeType.PUT_ROW) {
        StoredRow row = cursor.copyRow();
        changes.add(new RawChange(row.key(), row));
      } else if (cursor.getType() == ChangeType.DELETE_ROW) {
        changes.add(new RawChange(cursor.copyKey(), null));
      }
    }
  }

  /** Returns the revision of the commit. */
  public long getRevision() {
    return revision;
  }

  /** Returns the id of the attempt that committed. */
  public TransactionId getTransactionId() {
    return transactionId;
  }

  /** Returns the time, identity and reason, or empty if the cluster still had a 0.2.0 node. */
  public Optional<CommitOrigin> getOrigin() {
    return origin;
  }

  /**
   * Returns the changes to rows of {@code table}; {@link Table#RAW} gives all changes.
   *
   * @throws RejectedException if {@code table} cannot decode one of the rows. The listener then
   *     gets {@link ChangeListener#onReload}, even if it catches the exception.
   */
  public <T> List<RowChange<T>> getChanges(Table<T> table) {
    return changes.stream()
        .filter(change -> table.containsKey(change.key()))
        .map(
            change ->
                new RowChange<>(
                    table,
                    change.key(),
                    Optional.ofNullable(change.row()).map(row -> decodeRow(table, row))))
        .toList();
  }

  boolean hasChanges() {
    return !changes.isEmpty();
  }

  boolean hasDecodeFailure() {
    return hasDecodeFailure;
  }

  private <T> Row<T> decodeRow(Table<T> table, StoredRow row) {
    try {
      return table.decodeRow(row);
    } catch (RuntimeException e) {
      hasDecodeFailure = true;
      throw e;
    }
  }
}
