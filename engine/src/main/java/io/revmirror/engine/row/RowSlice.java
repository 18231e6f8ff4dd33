package io.revmirror.engine.row;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.compress.CodedValue;
import io.revmirror.engine.compress.ValueEncoder;
import io.revmirror.engine.model.Limits;
import org.jspecify.annotations.Nullable;

/** A row whose key and value are slices of a borrowed {@code buffer}. Reusable. */
public final class RowSlice {
  private static final byte[] NO_BYTES = new byte[0];

  private byte[] buffer = NO_BYTES;
  private int keyOffset;
  private int keyLength;
  private int valueOffset;
  private int valueLength;
  private long createRevision;
  private long modRevision;
  private long version;

  public RowSlice() {}

  public RowSlice(
      byte[] buffer,
      int keyOffset,
      int keyLength,
      int valueOffset,
      int valueLength,
      long createRevision,
      long modRevision,
      long version) {
    setData(buffer, keyOffset, keyLength, valueOffset, valueLength)
        .setRevisions(createRevision, modRevision, version);
  }

  @SuppressWarnings("ReferenceEquality")
  public RowSlice setData(
      byte[] buffer, int keyOffset, int keyLength, int valueOffset, int valueLength) {
    if (keyLength > Limits.MAX_KEY_BYTES || valueLength > Limits.MAX_VALUE_BYTES) {
      throw createSizeError(keyLength, valueLength);
    }
    if (this.buffer != buffer) { // Avoids the garbage collector's write barrier.
      this.buffer = buffer;
    }
    this.keyOffset = keyOffset;
    this.keyLength = keyLength;
    this.valueOffset = valueOffset;
    this.valueLength = valueLength;
    return this;
  }

  public RowSlice setRevisions(long createRevision, long modRevision, long version) {
    if (((createRevision | modRevision | version) >>> RowVersion.MAX_NUMBER_BITS) != 0) {
      throw createRevisionError(createRevision, modRevision, version);
    }
    this.createRevision = createRevision;
    this.modRevision = modRevision;
    this.version = version;
    return this;
  }

  public byte[] buffer() {
    return buffer;
  }

  public int keyOffset() {
    return keyOffset;
  }

  public int keyLength() {
    return keyLength;
  }

  public int valueOffset() {
    return valueOffset;
  }

  public int valueLength() {
    return valueLength;
  }

  public long createRevision() {
    return createRevision;
  }

  public long modRevision() {
    return modRevision;
  }

  public long version() {
    return version;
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

  /** Returns the value as {@code encoder} codes it, or null if it does not. */
  public @Nullable CodedValue encodeValue(ValueEncoder encoder) {
    return encoder.encodeValue(buffer, keyOffset, keyLength, valueOffset, valueLength);
  }

  public int getDataBytes() {
    return keyLength + valueLength;
  }
}
