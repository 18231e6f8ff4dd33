package io.revmirror.engine.extract;

/**
 * Marks a member as <em>implied</em>: its writer's class omits this value, and stores it only for
 * indexes. The marker is exactly two spaces before the colon and none after it, so every JSON
 * parser reads the same data with and without it. Only set updates and value guards interpret it.
 * See journal/implied-members.md.
 */
public final class ImpliedMarker {
  /** The text between the name of an implied member and its colon. */
  public static final String TEXT = "  ";

  private ImpliedMarker() {}

  /** Returns whether the member whose value starts at {@code valueOffset} has the marker. */
  public static boolean isMarked(byte[] document, int valueOffset) {
    int offset = getMarkerOffset(valueOffset);
    return offset > 0
        && document[offset - 1] == '"'
        && document[offset] == ' '
        && document[offset + 1] == ' '
        && document[valueOffset - 1] == ':';
  }

  static int getMarkerOffset(int valueOffset) {
    return valueOffset - 1 - TEXT.length();
  }
}
