package io.revmirror.engine.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A growable output buffer, read back by {@link ByteReader}. Fixed-width integers are big-endian;
 * varints are unsigned LEB128; arrays, strings and lists have a varint length prefix.
 */
public final class ByteWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  public ByteWriter writeByte(int value) {
    reserveBytes(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public ByteWriter writeInt(int value) {
    reserveBytes(Integer.BYTES);
    INT.set(buffer, size, value);
    size += Integer.BYTES;
    return this;
  }

  public ByteWriter writeLong(long value) {
    reserveBytes(Long.BYTES);
    LONG.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Writes a non-negative {@code value} in one to five bytes. */
  public ByteWriter writeVarInt(int value) {
    if (value < 0) {
      throw new IllegalArgumentException("value must not be negative: " + value);
    }
    return writeVarLong(value);
  }

  /** Writes {@code value} in one to ten bytes; a negative value takes ten. */
  public ByteWriter writeVarLong(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    buffer[size++] = (byte) remaining;
    return this;
  }

  /** Writes bytes without a length prefix. */
  public ByteWriter writeRaw(byte[] source) {
    return writeRaw(source, 0, source.length);
  }

  /** Writes bytes without a length prefix. */
  public ByteWriter writeRaw(byte[] source, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(source, offset, buffer, size, length);
    size += length;
    return this;
  }

  public ByteWriter writeBytes(byte[] value) {
    return writeVarInt(value.length).writeRaw(value);
  }

  public ByteWriter writeNullableBytes(byte @Nullable [] value) {
    return value == null ? writeBoolean(false) : writeBoolean(true).writeBytes(value);
  }

  public ByteWriter writeString(String value) {
    return writeBytes(value.getBytes(UTF_8));
  }

  public ByteWriter writeUuid(UUID value) {
    return writeLong(value.getMostSignificantBits()).writeLong(value.getLeastSignificantBits());
  }

  /** Writes the ordinal, so constants of an encoded enum may only be appended. */
  @SuppressWarnings("EnumOrdinal")
  public ByteWriter writeEnum(Enum<?> value) {
    return writeVarInt(value.ordinal());
  }

  /** Writes the element count, then each element: {@code writeList(ranges, KeyRange::writeTo)}. */
  public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<T, ByteWriter> encoder) {
    writeVarInt(elements.size());
    for (T element : elements) {
      encoder.accept(element, this);
    }
    return this;
  }

  /** Overwrites four bytes that were already written at {@code offset}. */
  public void setInt(int offset, int value) {
    INT.set(buffer, offset, value);
  }

  /** Overwrites eight bytes that were already written at {@code offset}. */
  public void setLong(int offset, long value) {
    LONG.set(buffer, offset, value);
  }

  public int getSize() {
    return size;
  }

  /** Discards everything after the first {@code newSize} bytes. */
  public void truncateTo(int newSize) {
    if (newSize < 0 || newSize > size) {
      throw new IllegalArgumentException("newSize " + newSize + " is outside 0.." + size);
    }
    size = newSize;
  }

  /** Returns the backing array, valid up to {@link #getSize()} and until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  private void reserveBytes(int length) {
    if (length > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, length), buffer.length * 2));
    }
  }
}
