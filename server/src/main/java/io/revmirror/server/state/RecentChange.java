package io.revmirror.server.state;

import org.jspecify.annotations.Nullable;

/**
 * A change that a read may conflict with.
 *
 * @param space {@code Keys.ROW_SPACE} or an index id
 * @param position the row key, or the index key followed by the row key
 */
public record RecentChange(int space, byte[] position, long revision) {
  public static @Nullable RecentChange selectLater(
      @Nullable RecentChange first, @Nullable RecentChange second) {
    return first == null || (second != null && second.revision > first.revision) ? second : first;
  }
}
