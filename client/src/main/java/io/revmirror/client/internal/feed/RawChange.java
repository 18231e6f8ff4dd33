package io.revmirror.client.internal.feed;

import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.model.StoredRow;
import org.jspecify.annotations.Nullable;

/** The change of one row. Its source sets the previous row before it returns the commit. */
public final class RawChange {
  private final long revision;
  private final byte[] key;
  private final @Nullable StoredRow row;
  private @Nullable StoredRow previousRow;

  /** Copies the current row change of {@code cursor}. */
  RawChange(ChangeCursor cursor) {
    revision = cursor.getRevision();
    row = cursor.getType() == ChangeType.PUT_ROW ? cursor.copyRow() : null;
    key = row == null ? cursor.copyKey() : row.key();
  }

  public byte[] getKey() {
    return key;
  }

  /** Returns null for a deletion. */
  public @Nullable StoredRow getRow() {
    return row;
  }

  /** Returns null if there was none, or if the feed has no previous rows. */
  public @Nullable StoredRow getPreviousRow() {
    return previousRow;
  }

  public void setPreviousRow(@Nullable StoredRow previousRow) {
    this.previousRow = previousRow;
  }

  long getRevision() {
    return revision;
  }
}
