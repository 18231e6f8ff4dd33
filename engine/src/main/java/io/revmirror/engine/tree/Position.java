package io.revmirror.engine.tree;

import static io.revmirror.engine.memory.NativeMemory.COMPARISON_PADDING_BYTES;

import io.revmirror.engine.memory.NativeMemory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A point in a tree's order, as the start of {@code buffer}: an index key, then a row key. Padding
 * follows, which starts with eight zeros.
 */
final class Position {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  byte[] buffer;
  int length;

  private Position(byte[] bytes) {
    buffer = Arrays.copyOf(bytes, bytes.length + COMPARISON_PADDING_BYTES);
    length = bytes.length;
  }

  static Position of(byte[] bytes) {
    return new Position(bytes);
  }

  /** Overwrites the buffer with a copy of a slice of {@code source}. */
  void copyFrom(byte[] source, int offset, int newLength) {
    if (newLength + COMPARISON_PADDING_BYTES > buffer.length) {
      buffer = new byte[2 * newLength + COMPARISON_PADDING_BYTES];
    }
    System.arraycopy(source, offset, buffer, 0, newLength);
    WORD.set(buffer, newLength, 0L);
    length = newLength;
  }

  /** Compares the bytes at {@code address} with this position, and returns 0 for a prefix of it. */
  int comparePrefix(long address, int prefixLength) {
    return NativeMemory.comparePadded(
        address, prefixLength, buffer, 0, Math.min(prefixLength, length));
  }

  /** Returns the word of {@link CriticalBits} at {@code offset}, which may exceed the length. */
  long getWord(int offset) {
    return CriticalBits.createWord(
        (long) WORD.get(buffer, Math.min(offset, length)), length - offset);
  }

  /** Returns the four bytes from {@code offset}, padded with zeros, as an unsigned number. */
  long getHead(int offset) {
    return (long) WORD.get(buffer, offset) >>> Integer.SIZE;
  }
}
