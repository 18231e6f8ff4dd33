package io.revmirror.engine.compress;

import java.util.Arrays;

/** Copies of values, on which tables are trained and compared. */
final class ValueSample {
  private byte[] bytes = new byte[0];
  private int[] starts = new int[1];
  private int valueCount;

  void addValue(byte[] buffer, int offset, int length) {
    int start = starts[valueCount];
    int minBytes = start + length + SymbolTable.ENTRY_BYTES;
    if (minBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, minBytes + minBytes / 2);
    }
    if (++valueCount == starts.length) {
      starts = Arrays.copyOf(starts, 2 * valueCount);
    }
    System.arraycopy(buffer, offset, bytes, start, length);
    starts[valueCount] = start + length;
  }

  /** Returns the values, one after another, and padding. */
  byte[] getBytes() {
    return bytes;
  }

  int getTotalBytes() {
    return starts[valueCount];
  }

  int getValueCount() {
    return valueCount;
  }

  /** Returns the offset of a value, or the total length for the index after the last. */
  int getStart(int valueIndex) {
    return starts[valueIndex];
  }
}
