package io.revmirror.engine.batch;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;

/**
 * The second encoding of the three {@link ChangeType}s that change no row: the removal of an entry
 * from index 0, with the change's fields in the entry's index key or row key.
 *
 * <p>It is the only encoding that 0.5.0 decodes, and the history hash covers it, so a node cannot
 * translate a batch for one subscriber. Leaders therefore write it for as long as nodes accept
 * clients of 0.5.0. See journal/change-types.md.
 */
final class RemovalEncoding {
  private static final byte[] EMPTY_KEY = new byte[0];

  /** Precedes an {@link EtcdDeletion}, and so distinguishes it from an absent range. */
  private static final KeyRange EMPTY_RANGE = new KeyRange(EMPTY_KEY, EMPTY_KEY);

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
