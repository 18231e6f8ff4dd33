package io.revmirror.client;

import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.TransactionId;
import java.util.List;
import java.util.Optional;

/** One commit, as a {@link ChangeListener} receives it. */
public abstract class CommitEvent {
  /** Only the library extends this class. */
  protected CommitEvent() {}

  /** Returns the revision of the commit. */
  public abstract long getRevision();

  /** Returns the id of the attempt that committed. */
  public abstract TransactionId getTransactionId();

  /** Returns the time, identity and reason, or empty if the commit predates version 0.3.0. */
  public abstract Optional<CommitOrigin> getOrigin();

  /**
   * Returns copies of the changes to rows of {@code table}; {@link Table#RAW} gives all changes.
   *
   * @throws RejectedException if {@code table} cannot decode one of the rows. The listener then
   *     gets {@link ChangeListener#onReload}, even if it catches the exception. Also, with {@code
   *     OUT_OF_SCOPE}, if the mirror is partial and {@code table} is not inside one of its
   *     keyspaces.
   */
  public abstract <T> List<RowChange<T>> getChanges(Table<T> table);
}
