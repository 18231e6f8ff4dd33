package io.revmirror.engine.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes field values so that byte order equals value order.
 *
 * <p>No encoded value is a prefix of another value of its type. The members that match some leading
 * fields are therefore exactly the positions (index key, then row key) with that encoded prefix.
 *
 * <ul>
 *   <li>String: UTF-8 with each 0x00 written as 0x00 0xFF, then the terminator 0x00 0x01.
 *   <li>Integer: eight big-endian bytes with the sign bit inverted.
 *   <li>Boolean: 0x00 or 0x01.
 *   <li>Instant: the string of {@link InstantFormat}.
 *   <li>Null: see {@link NullEncoding}.
 * </ul>
 */
public final class IndexKeyBuilder {
  private static final int ESCAPED_ZERO = 0xFF;
  private static final int TERMINATOR = 0x01;

  private final ByteWriter writer = new ByteWriter(32);

  public IndexKeyBuilder appendString(String value) {
    byte[] utf8 = value.getBytes(UTF_8);
    return appendUtf8(utf8, 0, utf8.length);
  }

  /** Appends a string field that is already encoded as UTF-8. */
  public IndexKeyBuilder appendUtf8(byte[] source, int offset, int length) {
    int end = offset + length;
    int runStart = offset;
    for (int index = offset; index < end; index++) {
      if (source[index] == 0) {
        writer.writeRaw(source, runStart, index + 1 - runStart).writeByte(ESCAPED_ZERO);
        runStart = index + 1;
      }
    }
    writer.writeRaw(source, runStart, end - runStart).writeByte(0).writeByte(TERMINATOR);
    return this;
  }

  public IndexKeyBuilder appendInteger(long value) {
    writer.writeLong(value ^ Long.MIN_VALUE);
    return this;
  }

  public IndexKeyBuilder appendBoolean(boolean value) {
    writer.writeBoolean(value);
    return this;
  }

  public IndexKeyBuilder appendInstant(Instant value) {
    return appendString(InstantFormat.formatInstant(value));
  }

  public byte[] build() {
    return writer.toByteArray();
  }

  /** Returns the String, Long, Boolean and null values at the start of an index key or position. */
  public static List<@Nullable Object> decodeValues(IndexSpec spec, byte[] position) {
    return readValues(spec, position, new ByteReader(position));
  }

  /** Returns the length of the index key at the start of {@code position}; the row key follows. */
  public static int getIndexKeyLength(IndexSpec spec, byte[] position) {
    ByteReader reader = new ByteReader(position);
    boolean hasTerminator =
        readValues(spec, position, reader).contains(null) && reader.hasRemaining();
    return reader.getPosition() + (hasTerminator ? 1 : 0);
  }

  private static List<@Nullable Object> readValues(
      IndexSpec spec, byte[] position, ByteReader reader) {
    List<@Nullable Object> values = new ArrayList<>();
    for (IndexField field : spec.fields()) {
      if (NullEncoding.skipNull(spec, values.size(), position, reader)) {
        values.add(null);
        continue;
      }
      values.add(
          switch (field.type()) {
            case STRING, INSTANT -> readString(reader);
            case INTEGER -> reader.readLong() ^ Long.MIN_VALUE;
            case BOOLEAN -> reader.readBoolean();
          });
    }
    return values;
  }

  private static String readString(ByteReader reader) {
    ByteWriter utf8 = new ByteWriter();
    while (true) {
      int next = reader.readByte();
      if (next == 0 && reader.readByte() == TERMINATOR) {
        return new String(utf8.getBuffer(), 0, utf8.getSize(), UTF_8);
      }
      utf8.writeByte(next);
    }
  }
}
