package io.revmirror.client;

import io.revmirror.engine.model.IndexDefinition;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * All rows and indexes at exactly one revision. A view is used by one thread at a time, and throws
 * {@link IllegalStateException} once it has ended. Everything it returns is a copy that stays
 * valid.
 *
 * <p>On a {@linkplain MirrorBuilder#keyspaces partial mirror}, a read of a key, range or index that
 * is not wholly inside one of its keyspaces throws {@link RejectedException} with {@code
 * OUT_OF_SCOPE}.
 */
public interface View {

  /**
   * Returns the revision that every read of this view reflects. A transaction that calls this on a
   * mirror waits for the store before it commits, as {@link Client#transact} describes.
   */
  long getRevision();

  /** Returns the value at a raw key. */
  Optional<byte[]> get(byte[] key);

  /** Returns the value at {@code key}, which excludes the prefix of {@code table}. */
  <T> Optional<T> get(Table<T> table, String key);

  /** Returns the value and revisions at a raw key. */
  Optional<Row<byte[]>> getRow(byte[] key);

  /** Returns the value and revisions at {@code key}. */
  <T> Optional<Row<T>> getRow(Table<T> table, String key);

  /**
   * Returns the value at each of {@code keys}, in their order. This is faster than separate gets: a
   * mirror overlaps their cache misses, and a store client needs one round trip for 128 keys.
   */
  <T> List<Optional<T>> getAll(Table<T> table, List<String> keys);

  /** Like {@link #getAll(Table, List)}, for raw keys. */
  List<Optional<byte[]>> getAll(List<byte[]> keys);

  /**
   * Gives the next gets of the first 128 raw {@code keys}, which may belong to different tables,
   * the speed of {@link #getAll(List)}. A transaction does not depend on a key that it only
   * prefetches.
   *
   * <pre>{@code
   * view.prefetch(users.toRawKey(userId), devices.toRawKey(deviceId));
   * }</pre>
   */
  void prefetch(byte[]... keys);

  /** Returns the rows whose leading index fields equal {@code values}, in index order. */
  default <T> List<Row<T>> find(Index<T> index, Object... values) {
    return find(index.select(values));
  }

  /** Returns the rows that match {@code query}. */
  <T> List<Row<T>> find(Query<T> query);

  /** Returns the rows that match {@code query}, and a cursor if its limit was reached. */
  <T> Page<T> findPage(Query<T> query);

  /**
   * Passes the rows that match {@code query} to {@code action} without collecting them. They are
   * those at the start of the call, whatever {@code action} writes. A transaction retains only
   * their keys.
   */
  <T> void forEach(Query<T> query, Consumer<Row<T>> action);

  /** Returns the keys of the rows whose leading index fields equal {@code values}. */
  default List<String> findKeys(Index<?> index, Object... values) {
    return findKeys(index.select(values));
  }

  /**
   * Returns the keys of the result of {@link #find(Query)}, without the prefix of the table. With
   * an index query, a transaction then conflicts only if a row joins or leaves the result, and not
   * if a value changes.
   */
  default List<String> findKeys(Query<?> query) {
    return findKeyPage(query).keys();
  }

  /** Like {@link #findKeys(Query)}, with a cursor if the limit of {@code query} was reached. */
  KeyPage findKeyPage(Query<?> query);

  /** Like {@link #findKeys(Query)}, but passes each whole key to {@code action}. */
  void forEachRawKey(Query<?> query, Consumer<byte[]> action);

  /** Counts the rows whose leading index fields equal {@code values}, without a scan. */
  default long count(Index<?> index, Object... values) {
    return count(index.select(values));
  }

  /** Returns the size of the result of {@link #find(Query)}, without a scan. */
  long count(Query<?> query);

  /**
   * Returns the indexes that exist at this revision, in order of creation. A partial mirror does
   * not know them all, and fails; use {@link #listIndexes(Table)} there.
   */
  default List<IndexDefinition> listIndexes() {
    return listIndexes(Table.RAW);
  }

  /** Returns the indexes whose key prefix lies inside {@code table}, in order of creation. */
  List<IndexDefinition> listIndexes(Table<?> table);

  /**
   * Returns the index named {@code indexName}. A partial mirror fails unless it holds that index.
   */
  Optional<IndexDefinition> findIndex(String indexName);
}
