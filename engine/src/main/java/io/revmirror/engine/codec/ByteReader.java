package io.revmirror.engine.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link ByteWriter} wrote. Input is untrusted: each length is checked against the
 * remaining bytes before any allocation, and every violation is a {@link MalformedDataException}.
 */
public final class ByteReader {
  private final byte[] buffer;
  private final int limit;
  private int position;
  private int remainingElementCount = Integer.MAX_VALUE;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, buffer.length);
    this.buffer = buffer;
    this.position = offset;
    this.limit = offset + length;
  }

  /** Bounds the elements of all later lists together, and so the objects that decoding creates. */
  public void limitListElements(int maxCount) {
    remainingElementCount = maxCount;
  }

  /** Returns the next byte as a value from 0 to 255. */
  public int readByte() {
    return buffer[skipBytes(1)] & 0xFF;
  }

  public boolean readBoolean() {
    int value = readByte();
    if (value > 1) {
      throw new MalformedDataException("boolean must be 0 or 1, but is " + value);
    }
    return value == 1;
  }

  public int readInt() {
    return (int) ByteWriter.INT.get(buffer, skipBytes(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONG.get(buffer, skipBytes(Long.BYTES));
  }

  /** Returns a non-negative int. */
  public int readVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("varint " + value + " is outside the range of an int");
    }
    return (int) value;
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("varint before offset " + position + " exceeds 10 bytes");
  }

  /** Reads {@code length} bytes that have no length prefix. */
  public byte[] readRaw(int length) {
    int offset = skipBytes(length);
    return Arrays.copyOfRange(buffer, offset, offset + length);
  }

  public byte[] readBytes() {
    return readRaw(readVarInt());
  }

  public byte @Nullable [] readNullableBytes() {
    return readBoolean() ? readBytes() : null;
  }

  public String readString() {
    int length = readVarInt();
    return length == 0 ? "" : new String(buffer, skipBytes(length), length, UTF_8);
  }

  public UUID readUuid() {
    return new UUID(readLong(), readLong());
  }

  /** Reads an ordinal and returns that element of {@code constants}. */
  public <E extends Enum<E>> E readEnum(E[] constants) {
    int ordinal = readVarInt();
    if (ordinal >= constants.length) {
      String typeName = constants.getClass().getComponentType().getSimpleName();
      throw new MalformedDataException("unknown " + typeName + " ordinal " + ordinal);
    }
    return constants[ordinal];
  }

  /** Reads a list whose elements take at least one byte each. */
  public <T> List<T> readList(Function<ByteReader, T> decoder) {
    return readList(getRemaining(), decoder);
  }

  /** Reads a list of at most {@code maxCount} elements that take at least one byte each. */
  public <T> List<T> readList(int maxCount, Function<ByteReader, T> decoder) {
    int count = readVarInt();
    int countLimit = Math.min(Math.min(maxCount, remainingElementCount), getRemaining());
    if (count > countLimit) {
      throw new MalformedDataException("list has " + count + " elements, limit " + countLimit);
    }
    remainingElementCount -= count;
    // Most lists are short, and these take at most one object.
    return switch (count) {
      case 0 -> List.of();
      case 1 -> List.of(decoder.apply(this));
      case 2 -> List.of(decoder.apply(this), decoder.apply(this));
      default -> readElements(count, decoder);
    };
  }

  @SuppressWarnings("unchecked") // The array holds only results of decoder, and does not escape.
  private <T> List<T> readElements(int count, Function<ByteReader, T> decoder) {
    Object[] elements = new Object[count];
    for (int index = 0; index < count; index++) {
      elements[index] = decoder.apply(this);
    }
    return (List<T>) List.of(elements);
  }

  /** Advances by {@code length} bytes and returns the array offset at which they start. */
  public int skipBytes(int length) {
    int offset = position;
    if (length < 0 || length > limit - offset) {
      throw createTruncationError(length);
    }
    position = offset + length;
    return offset;
  }

  /** Returns the array offset of the next byte. */
  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Throws unless all input has been read. */
  public void requireEnd() {
    if (hasRemaining()) {
      throw new MalformedDataException(getRemaining() + " unexpected bytes at offset " + position);
    }
  }

  private MalformedDataException createTruncationError(int length) {
    return new MalformedDataException(
        "expected %d bytes at offset %d, but %d remain"
            .formatted(length, position, getRemaining()));
  }
}
