package io.revmirror.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.revmirror.client.internal.codec.BytesCodec;
import io.revmirror.client.internal.codec.JacksonVersion;
import io.revmirror.client.internal.codec.JsonBinding;
import io.revmirror.client.internal.codec.JsonCodec;
import io.revmirror.client.internal.codec.QueryValues;
import io.revmirror.client.internal.codec.Utf8Codec;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.client.internal.codec.jackson3.Jackson3Binding;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows under one key prefix, with the type of their values. A table is an immutable handle that
 * exists only in the client, so it can be a constant and needs no creation in the store.
 */
public final class Table<T> {
  /** All rows of the store, as bytes. */
  public static final Table<byte[]> RAW = ofBytes("");

  private final byte[] prefix;
  private final KeyRange keyRange;
  private final ValueCodec<T> codec;

  private Table(String prefix, ValueCodec<T> codec) {
    this.prefix = Utf8Codec.encodeText(prefix);
    this.keyRange = KeyRange.ofPrefix(this.prefix);
    this.codec = requireNonNull(codec, "codec");
  }

  /**
   * Returns a table of JSON values that Jackson 2 binds to {@code type}, typically a record.
   *
   * @throws IllegalArgumentException if {@code type} uses annotations of Jackson 3 databind
   */
  public static <T> Table<T> ofJson(String prefix, Class<T> type) {
    return of(prefix, new JsonCodec<>(type, new Jackson2Binding<>(type)));
  }

  /**
   * Like {@link #ofJson(String, Class)}, with the modules and settings of {@code mapper}.
   *
   * @param mapper an {@code ObjectMapper} of Jackson 2 or 3; declared as {@code Object} so that a
   *     program needs only one of them on its class path
   * @throws IllegalArgumentException if {@code mapper} is neither, or if {@code type} uses databind
   *     annotations of the other version
   */
  public static <T> Table<T> ofJson(String prefix, Class<T> type, Object mapper) {
    JsonBinding<T> binding =
        switch (JacksonVersion.ofMapper(requireNonNull(mapper, "mapper"))) {
          case JACKSON_2 -> new Jackson2Binding<>(type, mapper);
          case JACKSON_3 -> new Jackson3Binding<>(type, mapper);
        };
    return of(prefix, new JsonCodec<>(type, binding));
  }

  /** Returns a table of UTF-8 text values. */
  public static Table<String> ofStrings(String prefix) {
    return of(prefix, new Utf8Codec());
  }

  /** Returns a table of opaque values. */
  public static Table<byte[]> ofBytes(String prefix) {
    return of(prefix, new BytesCodec());
  }

  /** Returns a table whose values {@code codec} converts. */
  public static <T> Table<T> of(String prefix, ValueCodec<T> codec) {
    return new Table<>(prefix, codec);
  }

  /** Returns a handle to the index {@code indexName}, which each view looks up when it is used. */
  public Index<T> getIndex(String indexName) {
    return new Index<>(this, requireNonNull(indexName, "indexName"));
  }

  /** Returns a query for all rows, in key order. */
  public Query<T> selectAll() {
    return Query.ofTable(this, keyRange);
  }

  /** Returns a query for the rows whose keys start with {@code keyPrefix}, in key order. */
  public Query<T> selectPrefix(String keyPrefix) {
    return selectPrefix(Utf8Codec.encodeText(keyPrefix));
  }

  /** Like {@link #selectPrefix(String)}, for binary keys. */
  public Query<T> selectPrefix(byte[] keyPrefix) {
    return Query.ofTable(this, KeyRange.ofPrefix(toRawKey(keyPrefix)));
  }

  /** Returns the key as the store holds it: the prefix of this table, then {@code key}. */
  public byte[] toRawKey(String key) {
    byte[] rawKey = Arrays.copyOf(prefix, prefix.length + key.length());
    for (int index = 0; index < key.length(); index++) {
      char character = key.charAt(index);
      if (character > Byte.MAX_VALUE) {
        return toRawKey(Utf8Codec.encodeText(key));
      }
      rawKey[prefix.length + index] = (byte) character;
    }
    return rawKey;
  }

  byte[] toRawKey(byte[] key) {
    return Keys.concat(prefix, key);
  }

  String toKey(byte[] rawKey) {
    return new String(rawKey, prefix.length, rawKey.length - prefix.length, UTF_8);
  }

  boolean containsKey(byte[] rawKey) {
    return Keys.hasPrefix(rawKey, prefix);
  }

  Row<T> decodeRow(StoredRow row) {
    return new Row<>(
        this, row.key(), decodeValue(row), row.createRevision(), row.modRevision(), row.version());
  }

  T decodeValue(StoredRow row) {
    return decodeValue(row.key(), row.value());
  }

  T decodeValue(byte[] rawKey, byte[] bytes) {
    try {
      return codec.decode(bytes);
    } catch (IOException e) {
      throw createCodecException("decode", rawKey, e);
    }
  }

  /** Returns null unless this is a JSON table. */
  @Nullable QueryValues getQueryValues() {
    return codec instanceof JsonCodec<T> json ? json.getQueryValues() : null;
  }

  /** Returns false if {@link #encodeValue} is known to ignore {@code previousBytes}. */
  boolean usesPreviousValue() {
    return !(codec instanceof BytesCodec || codec instanceof Utf8Codec);
  }

  byte[] encodeValue(byte[] rawKey, byte @Nullable [] previousBytes, T value) {
    requireNonNull(value, "value");
    try {
      return previousBytes == null ? codec.encode(value) : codec.encodeUpdate(previousBytes, value);
    } catch (IOException e) {
      throw createCodecException("encode", rawKey, e);
    }
  }

  private static RejectedException createCodecException(
      String operation, byte[] rawKey, IOException cause) {
    String message =
        "cannot %s the value of key %s: %s"
            .formatted(operation, Keys.toDisplayString(rawKey), cause.getMessage());
    RejectedException exception = new RejectedException(ErrorCode.INVALID_VALUE, message);
    exception.initCause(cause);
    return exception;
  }

  @Override
  public String toString() {
    return "table '" + Keys.toDisplayString(prefix) + "'";
  }
}
