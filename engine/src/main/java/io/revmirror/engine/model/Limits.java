package io.revmirror.engine.model;

/** Size limits of the data model. A commit that exceeds one is rejected whole. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 4 << 10;
  public static final int MAX_VALUE_BYTES = 1 << 20;
  public static final int MAX_JSON_DEPTH = 64;

  /** The encoded field values of one index entry. */
  public static final int MAX_INDEX_KEY_BYTES = 4 << 10;

  public static final int MAX_INDEX_FIELDS = 16;
  public static final int MAX_INDEX_COUNT = 256;
  public static final int MAX_KEYSPACE_COUNT = 1024;
  public static final int MAX_KEYSPACE_PREFIX_BYTES = 256;

  /** One commit with its derived index changes, unless the store is configured otherwise. */
  public static final int DEFAULT_MAX_COMMIT_BYTES = 2 << 20;

  /** The highest commit limit that a store can be configured with. */
  public static final int MAX_COMMIT_BYTES = 8 << 20;

  /** The entries of one row in all indexes together, as a commit that removes them counts them. */
  public static final int MAX_ROW_ENTRY_BYTES = MAX_COMMIT_BYTES;

  /**
   * A commit whose excess over the configured limit is the deletion of one row. With the batch
   * around it, it fits a frame of every supported release.
   */
  public static final int MAX_DELETION_COMMIT_BYTES = 3 * MAX_COMMIT_BYTES;

  private Limits() {}
}
