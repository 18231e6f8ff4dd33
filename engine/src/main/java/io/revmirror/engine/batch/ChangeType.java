package io.revmirror.engine.batch;

/**
 * The kinds of change in a commit. The ordinal is the encoding. The three that record deletions
 * without a row also have a {@link RemovalEncoding}.
 */
public enum ChangeType {
  PUT_ROW,
  DELETE_ROW,
  ADD_INDEX_ENTRY,
  REMOVE_INDEX_ENTRY,
  /** Creates an index or replaces its definition. */
  PUT_INDEX,
  /** Removes an index with all its entries. */
  DROP_INDEX,
  /** Records a delete of a key that had no row. */
  DELETE_ABSENT_KEY,
  /** Records a delete of each key in a range that has no row. Its own key is empty. */
  DELETE_ABSENT_RANGE,
  /** Records an {@link EtcdDeletion}, which precedes the commit's own changes. */
  ETCD_DELETION,
  /** Adds, replaces or drops an entry of the prefix catalog. It is encoded as a PUT_INDEX. */
  PUT_PREFIX_ENTRY,
  /** A {@link LeaseChange}. It has only a {@link RemovalEncoding}. */
  LEASE_CHANGE
}
