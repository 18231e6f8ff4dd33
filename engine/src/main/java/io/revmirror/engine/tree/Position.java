package io.revmirror.engine.tree;

/** A point in a tree's order, as a slice of {@code buffer}: an index key, then a row key. */
public record Position(byte[] buffer, int offset, int length) {
  public static Position of(byte[] bytes) {
    return new Position(bytes, 0, bytes.length);
  }
}
