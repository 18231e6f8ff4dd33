package io.revmirror.engine;

import io.revmirror.engine.model.StoredRow;

/** Receives the entries of an index scan. It may read from the view that it scans. */
@FunctionalInterface
public interface IndexEntryVisitor {
  /**
   * Returns whether the scan continues.
   *
   * @param indexKey may be shared by consecutive entries, so it must not be modified
   */
  boolean visitEntry(byte[] indexKey, StoredRow row);

  /** What a scan calls. A visitor that builds its own objects overrides it to save the row's. */
  default boolean visitFields(
      byte[] indexKey,
      byte[] key,
      byte[] value,
      long createRevision,
      long modRevision,
      long version) {
    return visitEntry(indexKey, new StoredRow(key, value, createRevision, modRevision, version));
  }

  /** Precedes the entries of a scan that knows their number. */
  default void expectMembers(int memberCount) {}

  /** Returns false if a scan may pass empty values. */
  default boolean readsValues() {
    return true;
  }

  /** Returns whether the visitor never ends the scan, so that rows may be copied ahead of it. */
  default boolean visitsAllMembers() {
    return false;
  }
}
