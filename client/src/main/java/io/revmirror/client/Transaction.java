package io.revmirror.client;

import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.TransactionId;
import java.util.function.Consumer;

/**
 * One attempt of a transaction. Gets, queries and counts include its earlier writes. The commit is
 * rejected if a row, absent key, key range or index entry that it read has changed. If it has
 * listed the indexes, or a query has failed for its index, the creation, drop or change of state of
 * any index counts too.
 *
 * <p>Guards ({@code require...}) and updates ({@link #increment}, {@link #patch}, {@link #addToSet}
 * and {@link #removeFromSet}) are evaluated by the leader at the commit's own revision. They read
 * nothing, so they never conflict, unless the body goes on to read an updated row.
 *
 * <p>An {@code element} or {@code expected} value is a {@code String}, a {@code Boolean}, a number,
 * or a {@code List} or {@code Map} of those. It is compared as JSON: the order of members and the
 * notation of numbers do not matter.
 */
public interface Transaction extends View, RowGuards {

  /** Writes {@code value} at a raw key. */
  void put(byte[] key, byte[] value);

  /**
   * Writes {@code value} at {@code key}. If a get or query of this transaction has returned that
   * row, or {@link #requireModRevision} names it, only the JSON members that differ from the row's
   * decoded value are written. Otherwise this is a {@link #replace}.
   *
   * <p>Members that the class does not know survive at the top level, in parts left unchanged, and
   * under an equal non-null {@code id}.
   *
   * @throws RejectedException with {@code INVALID_VALUE} for any other change to an object that has
   *     unknown members, except its removal
   */
  <T> void put(Table<T> table, String key, T value);

  /** Writes exactly {@code value} at {@code key}, discarding all members of an existing row. */
  <T> void replace(Table<T> table, String key, T value);

  /**
   * Deletes the row at a raw key, if there is one. Otherwise it is still a write: the history
   * records it, and transactions that have read the key conflict.
   */
  void delete(byte[] key);

  /** Deletes the row at {@code key}, if there is one. */
  default void delete(Table<?> table, String key) {
    delete(table.toRawKey(key));
  }

  /**
   * Adds {@code delta} to the integer at the JSON Pointer {@code pointer} of the row at a raw key.
   * An absent row or member counts as 0.
   */
  void increment(byte[] key, String pointer, long delta);

  /** Adds {@code delta} to the integer at the JSON Pointer {@code pointer} of the row. */
  default void increment(Table<?> table, String key, String pointer, long delta) {
    increment(table.toRawKey(key), pointer, delta);
  }

  /**
   * Applies the JSON Merge Patch (RFC 7396) {@code mergePatch} to the row at a raw key: its members
   * replace those of the row, objects are merged, and null removes a member. It creates an absent
   * row. A patch that is not a JSON object fails the commit with {@code INVALID_VALUE}.
   */
  void patch(byte[] key, String mergePatch);

  /** Applies the JSON Merge Patch {@code mergePatch} to the row, or creates the row from it. */
  default void patch(Table<?> table, String key, String mergePatch) {
    patch(table.toRawKey(key), mergePatch);
  }

  /**
   * Appends {@code element} to the array at the JSON Pointer {@code pointer} of the row at a raw
   * key, unless that has an equal element. It creates an absent row or member.
   */
  void addToSet(byte[] key, String pointer, Object element);

  /** Appends {@code element} to the array at {@code pointer}, unless that has an equal element. */
  default void addToSet(Table<?> table, String key, String pointer, Object element) {
    addToSet(table.toRawKey(key), pointer, element);
  }

  /**
   * Removes every element that equals {@code element} from the array at the JSON Pointer {@code
   * pointer} of the row at a raw key. An absent row or member stays absent.
   */
  void removeFromSet(byte[] key, String pointer, Object element);

  /** Removes every element that equals {@code element} from the array at {@code pointer}. */
  default void removeFromSet(Table<?> table, String key, String pointer, Object element) {
    removeFromSet(table.toRawKey(key), pointer, element);
  }

  /** Rejects the commit if {@code indexQuery} would match more than {@code maxCount} after it. */
  void requireCountAtMost(Query<?> indexQuery, long maxCount);

  /** Rejects the commit if {@code indexQuery} would match fewer than {@code minCount} after it. */
  void requireCountAtLeast(Query<?> indexQuery, long minCount);

  /**
   * Treats the keys that this attempt writes, other than by an increment, as read, without fetching
   * their rows. If this process abandons the commit or dies, a delayed request then cannot
   * overwrite a later write to them.
   */
  void validateWrittenKeys();

  /** Creates an index. This must be the only write of the transaction. */
  void createIndex(IndexSpec spec);

  /** Drops an index. This must be the only write of the transaction. */
  void dropIndex(String indexName);

  /**
   * Passes the id of this attempt to {@code action} before anything is sent. Store the id durably
   * there, and {@link Client#resolveCommit} can settle the outcome even if this process dies. If
   * {@code action} throws, this attempt is not committed, and the exception counts as one of the
   * body.
   *
   * <p>The store keeps the outcome for 24 hours if the process dies before, or within 10 s after,
   * the end of the call. Otherwise the id resolves for as long as its history is retained.
   */
  void beforeCommit(Consumer<TransactionId> action);
}
