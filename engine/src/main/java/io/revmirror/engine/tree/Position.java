package io.revmirror.engine.tree;

import java.util.Arrays;

/** A point in a tree's order, as a slice of {@code buffer}: an index key, then a row key. */
public record Position(byte[] buffer, int offset, int length) {
  public static Position of(byte[] bytes) {
    return new Position(bytes, 0, bytes.length);
  }

  boolean isAbove(Position other) {
    int otherEnd = other.offset + other.length;
    return Arrays.compareUnsigned(
            buffer, offset, offset + length, other.buffer, other.offset, otherEnd)
        > 0;
  }
}
