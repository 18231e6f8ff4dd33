package io.revmirror.engine.compress;

/**
 * A coded value in a borrowed buffer. Reusable. It has the same little-endian layout in a row
 * version and in a cache directory:
 *
 * <pre>tableId:8 decodedLength:16 code:12*</pre>
 */
public final class CodedValue {
  static final int HEADER_BYTES = 3;

  private byte[] buffer = new byte[0];
  private int offset;
  private int length;

  static void putHeader(byte[] target, int tableId, int decodedLength) {
    target[0] = (byte) tableId;
    target[1] = (byte) decodedLength;
    target[2] = (byte) (decodedLength >>> Byte.SIZE);
  }

  @SuppressWarnings("ReferenceEquality")
  public CodedValue setSlice(byte[] newBuffer, int newOffset, int newLength) {
    if (buffer != newBuffer) { // Avoids the garbage collector's write barrier.
      buffer = newBuffer;
    }
    offset = newOffset;
    length = newLength;
    return this;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  public int getTableId() {
    return buffer[offset] & 0xFF;
  }

  /** Returns 0 if the slice is too short for a header. */
  public int getDecodedLength() {
    return length < HEADER_BYTES
        ? 0
        : (buffer[offset + 1] & 0xFF) | (buffer[offset + 2] & 0xFF) << Byte.SIZE;
  }
}
