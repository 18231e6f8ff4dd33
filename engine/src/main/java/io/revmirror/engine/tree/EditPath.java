package io.revmirror.engine.tree;

/**
 * The position of an edit, with the route that a {@link TreePrefetcher} found to it. Earlier edits
 * can outdate the route, so the {@link TreeEditor} verifies each step: it affects only speed.
 */
public final class EditPath {
  static final int UNKNOWN = -1;

  private static final int ENTRY_BITS = 8;
  private static final long ENTRY_MASK = (1 << ENTRY_BITS) - 1;

  final Position position;

  /** How many members of its run follow an inserted member, or {@link #UNKNOWN}. */
  int successorCount = UNKNOWN;

  /** By height modulo 8, one more than the entry followed in the branch. */
  private long entries;

  public EditPath(Position position) {
    this.position = position;
  }

  public Position getPosition() {
    return position;
  }

  void setEntry(int height, int entry) {
    entries |= (entry + 1L) << (height * ENTRY_BITS);
  }

  /** Returns the entry that was followed at {@code height}, or {@link #UNKNOWN}. */
  int getEntry(int height) {
    return (int) ((entries >>> (height * ENTRY_BITS)) & ENTRY_MASK) - 1;
  }
}
