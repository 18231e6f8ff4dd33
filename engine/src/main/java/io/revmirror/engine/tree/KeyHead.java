package io.revmirror.engine.tree;

import io.revmirror.engine.memory.NativeMemory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The first 63 bits of a key, padded with zeros. If two heads differ, the sign of their difference
 * is the order of the keys, which a search can use without a branch.
 */
final class KeyHead {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private KeyHead() {}

  static long readHead(long address, int length) {
    return truncateWord(NativeMemory.getBigEndianLong(address), length);
  }

  static long readHead(Position position, int offset) {
    byte[] buffer = position.buffer;
    long word = 0;
    if (buffer.length >= Long.BYTES) {
      int wordOffset = Math.min(offset, buffer.length - Long.BYTES);
      word = (long) WORD.get(buffer, wordOffset) << ((offset - wordOffset) * Byte.SIZE);
    } else {
      for (int index = buffer.length - 1; index >= offset; index--) {
        word = (word >>> Byte.SIZE) | ((long) buffer[index] << (Long.SIZE - Byte.SIZE));
      }
    }
    return truncateWord(word, position.length - offset);
  }

  private static long truncateWord(long word, int length) {
    return (word >>> 1) & ~(Long.MAX_VALUE >>> Math.min(length * Byte.SIZE, Long.SIZE - 1));
  }
}
