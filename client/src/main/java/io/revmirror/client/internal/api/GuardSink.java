package io.revmirror.client.internal.api;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.RowGuards;
import io.revmirror.client.Table;
import io.revmirror.client.internal.codec.TypedOperands.Role;
import io.revmirror.client.internal.codec.Utf8Codec;
import io.revmirror.protocol.commit.Guard;
import org.jspecify.annotations.Nullable;

/** Validates and encodes the arguments of {@link RowGuards}. Arrays from the caller are copied. */
interface GuardSink extends RowGuards {
  /** {@code byteCount} is what {@code guard} counts toward the limit of a request. */
  void addGuard(Guard.OnRow guard, int byteCount);

  @Override
  default void requireValue(byte[] key, String pointer, @Nullable Object expected) {
    addValueGuard(key.clone(), pointer, JsonOperands.encodeOperand(expected));
  }

  @Override
  default void requireValue(Table<?> table, String key, String pointer, @Nullable Object expected) {
    byte[] json = DefaultTable.from(table).encodeOperand(pointer, expected, Role.EXPECTED_VALUE);
    addValueGuard(table.toRawKey(key), pointer, json);
  }

  private void addValueGuard(byte[] key, String pointer, byte[] json) {
    int pointerBytes = Utf8Codec.encodeText(requireNonNull(pointer, "pointer")).length;
    addGuard(new Guard.ValueEquals(key, pointer, json), key.length + pointerBytes + json.length);
  }

  @Override
  default void requireModRevision(byte[] key, long modRevision) {
    requireNonNegative("modRevision", modRevision);
    addGuard(new Guard.ModRevisionEquals(key.clone(), modRevision), key.length);
  }

  @Override
  default void requireAbsent(byte[] key) {
    addGuard(new Guard.KeyAbsent(key.clone()), key.length);
  }

  static void requireNonNegative(String parameterName, long value) {
    if (value < 0) {
      throw new IllegalArgumentException(parameterName + " must not be negative: " + value);
    }
  }
}
