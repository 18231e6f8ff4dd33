package io.revmirror.client;

import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.TransactionId;
import java.util.List;
import java.util.Optional;

/** One commit of a {@link ChangeFeed}, with all of its changes to the subscribed keys. */
public interface FeedCommit {
  /** Returns the position from which a feed continues with the next commit. */
  FeedPosition getPosition();

  /** Returns the revision of the commit. */
  default long getRevision() {
    return getPosition().revision();
  }

  /** Returns the id of the attempt that committed. */
  TransactionId getTransactionId();

  /** Returns the time, identity and reason, or empty if the commit predates version 0.3.0. */
  Optional<CommitOrigin> getOrigin();

  /**
   * Returns the changes to rows of {@code table}; {@link Table#RAW} gives all that are subscribed.
   *
   * @throws RejectedException with {@code OUT_OF_SCOPE} if the feed omits keys of another table
   */
  <T> List<FeedChange<T>> getChanges(Table<T> table);
}
