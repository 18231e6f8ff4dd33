package io.revmirror.client.internal.transaction;

import io.revmirror.client.RejectedException;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.protocol.ErrorCode;

/** Rejects, before it is buffered or sent, a commit that no store configuration would accept. */
public final class RequestLimits {
  /** The tags and lengths with which a request encodes one key, range, guard or write. */
  private static final int ITEM_OVERHEAD_BYTES = 8;

  private int byteCount;

  RequestLimits() {}

  public static void checkRow(byte[] key, int valueBytes) {
    if (key.length == 0) {
      throw new RejectedException(ErrorCode.INVALID_KEY, "key must not be empty");
    }
    if (key.length > Limits.MAX_KEY_BYTES) {
      throw new RejectedException(
          ErrorCode.KEY_TOO_LARGE,
          "key %s has %d bytes, limit %d"
              .formatted(Keys.toDisplayString(key), key.length, Limits.MAX_KEY_BYTES));
    }
    if (valueBytes > Limits.MAX_VALUE_BYTES) {
      throw new RejectedException(
          ErrorCode.VALUE_TOO_LARGE,
          "the value of key %s has %d bytes, limit %d"
              .formatted(Keys.toDisplayString(key), valueBytes, Limits.MAX_VALUE_BYTES));
    }
  }

  static int getRangeBytes(KeyRange range) {
    byte[] toExclusive = range.toExclusive();
    return range.from().length + (toExclusive == null ? 0 : toExclusive.length);
  }

  void addItem(int itemBytes) {
    if (itemBytes > Limits.MAX_COMMIT_BYTES - ITEM_OVERHEAD_BYTES - byteCount) {
      throw new RejectedException(
          ErrorCode.COMMIT_TOO_LARGE,
          "the writes, guards and read keys of the transaction exceed %d bytes; split it or use a BulkWriter"
              .formatted(Limits.MAX_COMMIT_BYTES));
    }
    byteCount += itemBytes + ITEM_OVERHEAD_BYTES;
  }

  int getByteCount() {
    return byteCount;
  }
}
