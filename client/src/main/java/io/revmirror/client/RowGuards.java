package io.revmirror.client;

import org.jspecify.annotations.Nullable;

/**
 * Conditions on single rows, which the leader evaluates at a commit's own revision. If one is
 * false, the commit is rejected with {@code GUARD_FAILED}. A {@link Transaction} has them, and so
 * can every commit of a {@link BulkWriter}.
 */
public interface RowGuards {
  /**
   * Rejects the commit unless the row at a raw key exists before it, and has {@code expected} at
   * the JSON Pointer {@code pointer}. A missing member equals null.
   */
  void requireValue(byte[] key, String pointer, @Nullable Object expected);

  /**
   * Rejects the commit unless the row exists before it, with {@code expected} at {@code pointer}.
   */
  default void requireValue(Table<?> table, String key, String pointer, @Nullable Object expected) {
    requireValue(table.toRawKey(key), pointer, expected);
  }

  /**
   * Rejects the commit unless the row at a raw key has {@code modRevision} before it. An absent row
   * has 0, so a {@code modRevision} of 0 equals {@link #requireAbsent(byte[])}.
   */
  void requireModRevision(byte[] key, long modRevision);

  /** Rejects the commit unless the row has {@code modRevision} before it. An absent row has 0. */
  default void requireModRevision(Table<?> table, String key, long modRevision) {
    requireModRevision(table.toRawKey(key), modRevision);
  }

  /** Rejects the commit unless a raw key is absent before it. */
  void requireAbsent(byte[] key);

  /** Rejects the commit unless {@code key} is absent before it. */
  default void requireAbsent(Table<?> table, String key) {
    requireAbsent(table.toRawKey(key));
  }
}
