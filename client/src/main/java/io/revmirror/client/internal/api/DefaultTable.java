package io.revmirror.client.internal.api;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.Index;
import io.revmirror.client.Query;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.ValueCodec;
import io.revmirror.client.internal.codec.BytesCodec;
import io.revmirror.client.internal.codec.CatalogSource;
import io.revmirror.client.internal.codec.JsonCodec;
import io.revmirror.client.internal.codec.QueryValues;
import io.revmirror.client.internal.codec.TypedOperands;
import io.revmirror.client.internal.codec.UnverifiableRowException;
import io.revmirror.client.internal.codec.Utf8Codec;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link Table}. */
final class DefaultTable<T> extends Table<T> {
  private final byte[] prefix;
  private final KeyRange keyRange;
  private final ValueCodec<T> codec;

  DefaultTable(String prefix, ValueCodec<T> codec) {
    this.prefix = Utf8Codec.encodeText(prefix);
    this.keyRange = KeyRange.ofPrefix(this.prefix);
    this.codec = requireNonNull(codec, "codec");
  }

  static <T> DefaultTable<T> from(Table<T> table) {
    return (DefaultTable<T>) table;
  }

  @Override
  public Index<T> getIndex(String indexName) {
    return new DefaultIndex<>(this, requireNonNull(indexName, "indexName"));
  }

  @Override
  public Query<T> selectAll() {
    return DefaultQuery.ofTable(this, keyRange);
  }

  @Override
  public Query<T> selectPrefix(String keyPrefix) {
    return selectPrefix(Utf8Codec.encodeText(keyPrefix));
  }

  @Override
  public Query<T> selectPrefix(byte[] keyPrefix) {
    return DefaultQuery.ofTable(this, KeyRange.ofPrefix(toRawKey(keyPrefix)));
  }

  @Override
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

  @Override
  protected String toKey(byte[] rawKey) {
    try {
      return Utf8Codec.decodeText(rawKey, prefix.length);
    } catch (CharacterCodingException _) {
      // With replacement characters, the text would address another row.
      throw new RejectedException(
          ErrorCode.INVALID_KEY,
          "key %s is not UTF-8; use its raw key".formatted(Keys.toDisplayString(rawKey)));
    }
  }

  boolean containsKey(byte[] rawKey) {
    return Keys.hasPrefix(rawKey, prefix);
  }

  Row<T> decodeRow(StoredRow row, CatalogSource indexes) {
    T value = decodeValue(row.key(), row.value(), indexes);
    return new Row<>(
        this, row.key(), value, row.createRevision(), row.modRevision(), row.version());
  }

  T decodeValue(byte[] rawKey, byte[] bytes, CatalogSource indexes) {
    try {
      return codec instanceof JsonCodec<T> json
          ? json.decodeRow(rawKey, bytes, indexes)
          : codec.decode(bytes);
    } catch (IOException e) {
      if (e instanceof UnverifiableRowException) {
        indexes.countScopeRefusal();
      }
      throw createCodecException("decode", rawKey, e);
    }
  }

  /** Returns null unless this is a JSON table. */
  @Nullable QueryValues getQueryValues() {
    return codec instanceof JsonCodec<T> json ? json.getQueryValues() : null;
  }

  /** Throws {@code IllegalArgumentException} if a query of {@code index} could miss rows. */
  void checkIndex(IndexSpec index) {
    if (codec instanceof JsonCodec<T> json) {
      json.checkIndex(index);
    }
  }

  /** Returns false if {@link #mergeValue} is known to ignore {@code previousBytes}. */
  boolean usesPreviousValue() {
    return !(codec instanceof BytesCodec || codec instanceof Utf8Codec);
  }

  /** Encodes a row that replaces any stored one. */
  byte[] encodeValue(byte[] rawKey, T value) {
    try {
      return codec.encode(requireNonNull(value, "value"));
    } catch (IOException e) {
      throw createCodecException("encode", rawKey, e);
    }
  }

  /**
   * Merges {@code value} into a row, unless a read under {@code indexes} would refuse the result.
   */
  byte[] mergeValue(byte[] rawKey, byte[] previousBytes, T value, CatalogSource indexes) {
    requireNonNull(value, "value");
    try {
      return codec instanceof JsonCodec<T> json
          ? json.mergeRow(rawKey, previousBytes, value, indexes)
          : codec.encodeUpdate(previousBytes, value);
    } catch (IOException e) {
      throw createCodecException("encode", rawKey, e);
    }
  }

  /** Encodes the operand of a set update or value guard at {@code pointer}. */
  byte[] encodeOperand(String pointer, @Nullable Object operand, TypedOperands.Role role) {
    byte[] bytes = JsonOperands.encodeOperand(operand);
    return codec instanceof JsonCodec<T> json
        ? json.getOperands().completeOperand(requireNonNull(pointer, "pointer"), bytes, role)
        : bytes;
  }

  private static RejectedException createCodecException(
      String operation, byte[] rawKey, IOException cause) {
    String message =
        "cannot %s the value of key %s: %s"
            .formatted(operation, Keys.toDisplayString(rawKey), cause.getMessage());
    // A write wraps the failure of reading its own row.
    boolean isOutOfScope =
        cause instanceof UnverifiableRowException
            || cause.getCause() instanceof UnverifiableRowException;
    RejectedException exception =
        new RejectedException(
            isOutOfScope ? ErrorCode.OUT_OF_SCOPE : ErrorCode.INVALID_VALUE, message);
    exception.initCause(cause);
    return exception;
  }

  @Override
  public String toString() {
    return "table '" + Keys.toDisplayString(prefix) + "'";
  }
}
