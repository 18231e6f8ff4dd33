package io.revmirror.server.retrylock;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.commit.ReadRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A key or range that a retry locks, with its bounds hashed once for the {@link LockTable}.
 *
 * @param end null for a single key
 */
record LockRange(SpaceKey start, @Nullable SpaceKey end, KeyRange range) {
  static LockRange of(ReadRange read) {
    KeyRange range = read.range();
    byte[] end = range.toExclusive();
    return new LockRange(
        new SpaceKey(read.space(), range.from()),
        isSingleKey(range) ? null : new SpaceKey(read.space(), end == null ? new byte[0] : end),
        range);
  }

  boolean isSingleKey() {
    return end == null;
  }

  private static boolean isSingleKey(KeyRange range) {
    byte[] from = range.from();
    byte[] end = range.toExclusive();
    return end != null
        && end.length == from.length + 1
        && end[from.length] == 0
        && Arrays.equals(from, 0, from.length, end, 0, from.length);
  }
}
