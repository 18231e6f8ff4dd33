package io.revmirror.client;

import static java.util.Objects.requireNonNull;

/**
 * The rows under one key prefix, with the type of their values. A table is an immutable handle that
 * exists only in the client, so it can be a constant and needs no creation in the store.
 */
public abstract class Table<T> {
  /** All rows of the store, as bytes. */
  public static final Table<byte[]> RAW = ofBytes("");

  /** Only the library extends this class. */
  protected Table() {}

  /**
   * Returns a table of JSON values that Jackson 2 binds to {@code type}, typically a record. A put
   * fails with {@code INVALID_VALUE} unless its row reads back with all fields of the value.
   *
   * @throws IllegalArgumentException if {@code type} uses annotations of Jackson 3 databind, or has
   *     a collection or map with only a getter
   */
  public static <T> Table<T> ofJson(String prefix, Class<T> type) {
    return of(prefix, InstalledProvider.INSTANCE.createJsonCodec(type));
  }

  /**
   * Like {@link #ofJson(String, Class)}, with the modules and settings of {@code mapper}.
   *
   * @param mapper an {@code ObjectMapper} of Jackson 2 or 3; declared as {@code Object} so that a
   *     program needs only one of them on its class path
   * @throws IllegalArgumentException if {@code mapper} is neither, or if {@code type} uses databind
   *     annotations of the other version or has a collection or map with only a getter
   */
  public static <T> Table<T> ofJson(String prefix, Class<T> type, Object mapper) {
    return of(
        prefix, InstalledProvider.INSTANCE.createJsonCodec(type, requireNonNull(mapper, "mapper")));
  }

  /** Returns a table of UTF-8 text values. */
  public static Table<String> ofStrings(String prefix) {
    return of(prefix, InstalledProvider.INSTANCE.createStringCodec());
  }

  /** Returns a table of opaque values. */
  public static Table<byte[]> ofBytes(String prefix) {
    return of(prefix, InstalledProvider.INSTANCE.createBytesCodec());
  }

  /** Returns a table whose values {@code codec} converts. */
  public static <T> Table<T> of(String prefix, ValueCodec<T> codec) {
    return InstalledProvider.INSTANCE.createTable(prefix, codec);
  }

  /** Returns a handle to the index {@code indexName}, which each view looks up when it is used. */
  public abstract Index<T> getIndex(String indexName);

  /** Returns a query for all rows, in key order. */
  public abstract Query<T> selectAll();

  /** Returns a query for the rows whose keys start with {@code keyPrefix}, in key order. */
  public abstract Query<T> selectPrefix(String keyPrefix);

  /** Like {@link #selectPrefix(String)}, for binary keys. */
  public abstract Query<T> selectPrefix(byte[] keyPrefix);

  /** Returns the key as the store holds it: the prefix of this table, then {@code key}. */
  public abstract byte[] toRawKey(String key);

  /** Returns the part of {@code rawKey} after the prefix. */
  protected abstract String toKey(byte[] rawKey);
}
