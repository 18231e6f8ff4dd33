package io.revmirror.server.state;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import org.jspecify.annotations.Nullable;

/**
 * A change that a read may conflict with.
 *
 * @param space {@code Keys.ROW_SPACE} or an index id
 * @param position the row key, or the index key followed by the row key
 */
public record RecentChange(int space, byte[] position, long revision) {
  /**
   * Returns the deletion of {@code range} as a change of the first of {@code keys} in it, if any.
   */
  public static @Nullable RecentChange ofDeletedRange(
      KeyRange range, RangeSet keys, long revision) {
    byte[] key = keys.findFirstKey(range);
    return key == null ? null : new RecentChange(Keys.ROW_SPACE, key, revision);
  }

  public static @Nullable RecentChange selectLater(
      @Nullable RecentChange first, @Nullable RecentChange second) {
    return first == null || (second != null && second.revision > first.revision) ? second : first;
  }
}
