package io.revmirror.protocol;

/**
 * The cause of a failed request. A commit that fails with any code but {@link #OUTCOME_UNKNOWN},
 * {@link #OUTCOME_EXPIRED}, {@link #TIMEOUT}, {@link #UNAVAILABLE} or {@link #INTERNAL} was not
 * applied. The ordinal is the wire encoding, so constants may only be appended.
 */
public enum ErrorCode {
  /** A defect or an unexpected exception. */
  INTERNAL,
  /** The request is malformed, or is not valid on this connection. */
  INVALID_REQUEST,
  /** The two sides have no protocol version in common. */
  UNSUPPORTED_VERSION,
  /** The other side belongs to a different cluster. */
  CLUSTER_MISMATCH,
  /** The TLS handshake failed, or a certificate carries no valid identity. */
  UNAUTHENTICATED,
  /** The role or the key prefixes of the caller do not allow the request. */
  PERMISSION_DENIED,
  /** No connection could be made, or it closed before the reply. */
  UNAVAILABLE,
  /** The deadline passed. */
  TIMEOUT,
  /** The client, view or node has been closed. */
  CLOSED,
  /** The node is recovering, or the mirror has not loaded yet. */
  NOT_READY,
  /** The request needs the leader and this node is not the leader. */
  NOT_LEADER,
  /** No majority of nodes is reachable. */
  NO_QUORUM,
  /** A queue or a budget is full. The request may be retried later. */
  OVERLOADED,
  /** The commit may or may not have been applied. Resolve its transaction id. */
  OUTCOME_UNKNOWN,
  /** The outcome of the transaction id is no longer retained. */
  OUTCOME_EXPIRED,
  /** The client session has expired or never existed. */
  SESSION_EXPIRED,
  /** The transaction id was already resolved as not committed. */
  TRANSACTION_FENCED,
  /** Something that the transaction read changed after its read revision. */
  CONFLICT,
  /** A guard of the commit does not hold. */
  GUARD_FAILED,
  /** The commit would give two rows the same entry in a unique index. */
  UNIQUE_VIOLATION,
  /** The read revision precedes the conflict window. The transaction may be rerun. */
  REVISION_TOO_OLD,
  /** The requested revision is above the current revision of the store. */
  FUTURE_REVISION,
  /** A key is empty or otherwise invalid. */
  INVALID_KEY,
  /** A value violates a schema, or an index or an increment cannot interpret it. */
  INVALID_VALUE,
  /** A key exceeds the key size limit. */
  KEY_TOO_LARGE,
  /** A value exceeds the value size limit. */
  VALUE_TOO_LARGE,
  /** A commit, with its derived index changes, exceeds the commit size limit. */
  COMMIT_TOO_LARGE,
  /** Another limit is exceeded, such as the frame size or the number of indexes or views. */
  LIMIT_EXCEEDED,
  /** No index has the given name or id. */
  INDEX_NOT_FOUND,
  /** An index with the given name already exists. */
  INDEX_EXISTS,
  /** The backfill of the index has not finished. */
  INDEX_NOT_READY,
  /** The backfill of the index failed. */
  INDEX_FAILED,
  /** The mirror could be staler than its bound. */
  STALE,
  /** The view exceeded its memory bound or its idle timeout. */
  VIEW_EXPIRED,
  /** The requested revision precedes the retained history. */
  COMPACTED,
  /** The history hash of the caller differs from that of the store at the same revision. */
  HISTORY_MISMATCH,
  /** Two replicas have different content at the same revision. */
  DIGEST_MISMATCH,
  /** The source does not have the requested snapshot. */
  SNAPSHOT_UNAVAILABLE,
  /** Stored or transferred bytes do not match their checksum or format. */
  CORRUPT_DATA,
  /** A disk read, write or sync failed. */
  STORAGE_FAILURE,
  /** An administrative operation is not allowed in the current state of the cluster. */
  PRECONDITION_FAILED,
  /** The write needs room, and the store has reached its memory or disk quota. */
  QUOTA_EXCEEDED,
  /** The commit reached the leader after its deadline. A client that still waits sends it again. */
  REQUEST_EXPIRED,
  /** The key, range or index is not wholly inside the keyspaces of the partial mirror. */
  OUT_OF_SCOPE,
  /** The store declares no keyspace with the given prefix. */
  KEYSPACE_NOT_FOUND;

  /**
   * Returns whether a node's failure with this code can tell its caller anything about the rows or
   * the catalogs. The others describe only the node, the caller or the connection.
   */
  public boolean reflectsStoreState() {
    return switch (this) {
      case INTERNAL,
          UNSUPPORTED_VERSION,
          CLUSTER_MISMATCH,
          UNAUTHENTICATED,
          PERMISSION_DENIED,
          UNAVAILABLE,
          TIMEOUT,
          CLOSED,
          NOT_READY,
          NOT_LEADER,
          NO_QUORUM,
          OVERLOADED,
          OUTCOME_UNKNOWN,
          SESSION_EXPIRED,
          STORAGE_FAILURE,
          REQUEST_EXPIRED ->
          false;
      default -> true;
    };
  }
}
