package io.revmirror.engine.row;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.Limits;

/** A row whose key and value are slices of a borrowed {@code buffer}. */
public record RowSlice(
    byte[] buffer,
    int keyOffset,
    int keyLength,
    int valueOffset,
    int valueLength,
    long createRevision,
    long modRevision,
    long version) {

  public RowSlice {
    if (keyLength > Limits.MAX_KEY_BYTES || valueLength > Limits.MAX_VALUE_BYTES) {
      throw createSizeError(keyLength, valueLength);
    }
    if (((createRevision | modRevision | version) >>> RowVersion.MAX_NUMBER_BITS) != 0) {
      throw createRevisionError(createRevision, modRevision, version);
    }
  }

  private static MalformedDataException createRevisionError(
      long createRevision, long modRevision, long version) {
    return new MalformedDataException(
        "row has createRevision %d, modRevision %d and version %d, expected 0 to 2^%d - 1"
            .formatted(createRevision, modRevision, version, RowVersion.MAX_NUMBER_BITS));
  }

  private static MalformedDataException createSizeError(int keyLength, int valueLength) {
    return new MalformedDataException(
        "row has keyLength %d and valueLength %d, limits %d and %d"
            .formatted(keyLength, valueLength, Limits.MAX_KEY_BYTES, Limits.MAX_VALUE_BYTES));
  }

  public int getDataBytes() {
    return keyLength + valueLength;
  }
}
