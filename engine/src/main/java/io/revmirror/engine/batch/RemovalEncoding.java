package io.revmirror.engine.batch;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.Arrays;

/**
 * The second encoding of the {@link ChangeType}s that change no row: the removal of an entry from
 * index 0, with the change's fields in the entry's index key or row key.
 *
 * <p>It is the only encoding that 0.5.0 decodes, and the history hash covers it, so a node cannot
 * translate a batch for one subscriber. Leaders therefore write it for as long as nodes accept
 * clients of 0.5.0. See journal/change-types.md.
 */
final class RemovalEncoding {
  private static final byte[] EMPTY_KEY = new byte[0];

  /** Precedes an {@link EtcdDeletion}, and so distinguishes it from an absent range. */
  private static final KeyRange EMPTY_RANGE = new KeyRange(EMPTY_KEY, EMPTY_KEY);

  private static final byte[] LEASE_MARKER = encodeLeaseMarker();

  private RemovalEncoding() {}

  static ChangeBatchBuilder writeAbsentKey(ChangeBatchBuilder builder, byte[] key) {
    return builder.removeIndexEntry(Keys.ROW_SPACE, EMPTY_KEY, key);
  }

  static ChangeBatchBuilder writeAbsentRange(ChangeBatchBuilder builder, KeyRange range) {
    ByteWriter indexKey = new ByteWriter();
    range.writeTo(indexKey);
    return builder.removeIndexEntry(Keys.ROW_SPACE, indexKey.toByteArray(), EMPTY_KEY);
  }

  static ChangeBatchBuilder writeEtcdDeletion(ChangeBatchBuilder builder, EtcdDeletion deletion) {
    ByteWriter indexKey = new ByteWriter();
    EMPTY_RANGE.writeTo(indexKey);
    deletion.writeTo(indexKey);
    return builder.removeIndexEntry(Keys.ROW_SPACE, indexKey.toByteArray(), EMPTY_KEY);
  }

  /** To 0.5.0 this is the etcd deletion of an empty range, which no leader writes otherwise. */
  static ChangeBatchBuilder writeLeaseChange(ChangeBatchBuilder builder, LeaseChange change) {
    ByteWriter fields = new ByteWriter();
    change.writeTo(fields);
    ByteWriter indexKey = new ByteWriter().writeRaw(LEASE_MARKER).writeBytes(fields.toByteArray());
    return builder.removeIndexEntry(Keys.ROW_SPACE, indexKey.toByteArray(), EMPTY_KEY);
  }

  /** Returns whether the index key of an {@code ETCD_DELETION} is that of a {@link LeaseChange}. */
  static boolean isLeaseChange(byte[] buffer, int indexKeyOffset, int indexKeyLength) {
    int endOffset = indexKeyOffset + Math.min(indexKeyLength, LEASE_MARKER.length);
    return Arrays.equals(buffer, indexKeyOffset, endOffset, LEASE_MARKER, 0, LEASE_MARKER.length);
  }

  /** {@code deletion} is where {@link #readType} has left the index key. */
  static LeaseChange readLeaseChange(ByteReader deletion) {
    var _ = KeyRange.readFrom(deletion);
    return LeaseChange.readFrom(new ByteReader(deletion.readBytes()));
  }

  private static byte[] encodeLeaseMarker() {
    ByteWriter marker = new ByteWriter();
    EMPTY_RANGE.writeTo(marker);
    EMPTY_RANGE.writeTo(marker);
    return marker.toByteArray();
  }

  /**
   * Returns the type of a removal from index 0 whose row key has {@code keyLength} bytes. For an
   * {@link EtcdDeletion}, it leaves {@code indexKey} at the deletion's fields.
   */
  static ChangeType readType(ByteReader indexKey, int keyLength) {
    if (keyLength > 0) {
      return ChangeType.DELETE_ABSENT_KEY;
    }
    var _ = KeyRange.readFrom(indexKey);
    return indexKey.hasRemaining() ? ChangeType.ETCD_DELETION : ChangeType.DELETE_ABSENT_RANGE;
  }
}
