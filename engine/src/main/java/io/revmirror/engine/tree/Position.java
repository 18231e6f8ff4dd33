package io.revmirror.engine.tree;

/** A point in a tree's order, as the start of {@code buffer}: an index key, then a row key. */
final class Position {
  byte[] buffer;
  int length;

  private Position(byte[] bytes) {
    buffer = bytes;
    length = bytes.length;
  }

  static Position of(byte[] bytes) {
    return new Position(bytes);
  }

  /** Overwrites the buffer with a copy of a slice of {@code source}. */
  void copyFrom(byte[] source, int offset, int newLength) {
    if (newLength > buffer.length) {
      buffer = new byte[2 * newLength];
    }
    System.arraycopy(source, offset, buffer, 0, newLength);
    length = newLength;
  }
}
