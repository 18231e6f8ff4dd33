package io.revmirror.server.state;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * The key ranges that prefix deletions have emptied, as records of a {@link ChangeRing}. Each
 * counts as a write of all its keys, so a delayed put cannot create a row in it.
 */
final class DeletedRanges {
  /** No index has this id. It is also the hash of every record. */
  static final int SPACE = -1;

  private DeletedRanges() {}

  static byte[] encodeRange(KeyRange range) {
    ByteWriter writer = new ByteWriter();
    range.truncateBounds().writeTo(writer);
    return writer.toByteArray();
  }

  /** Returns the newest deletion of one of {@code keys}, as a change of that key. */
  static @Nullable RecentChange findByHash(
      ChangeRing ring, RangeSet keys, long readRevision, Runnable onComparison) {
    return toKeyChange(
        ring.findByHash(SPACE, SPACE, readRevision, createFilter(keys, onComparison)), keys);
  }

  /** Like {@link #findByHash}, for a snapshot of a ring. */
  static @Nullable RecentChange findInSpace(ChangeRing ring, RangeSet keys, long readRevision) {
    return toKeyChange(ring.findInSpace(SPACE, readRevision, createFilter(keys, () -> {})), keys);
  }

  private static ChangeRing.PositionFilter createFilter(RangeSet keys, Runnable onComparison) {
    return (buffer, start, end) -> {
      onComparison.run();
      return keys.findFirstKey(readRange(buffer, start, end)) != null;
    };
  }

  private static @Nullable RecentChange toKeyChange(@Nullable RecentChange record, RangeSet keys) {
    return record == null
        ? null
        : RecentChange.ofDeletedRange(
            readRange(record.position(), 0, record.position().length), keys, record.revision());
  }

  private static KeyRange readRange(byte[] buffer, int start, int end) {
    return KeyRange.readFrom(new ByteReader(buffer, start, end - start));
  }
}
