package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import java.util.Arrays;
import java.util.List;

/**
 * The encoding of null in a field after the first, which sorts after every value.
 *
 * <p>Integers use all 2^64 strings of eight bytes, so null must outrank {@code Long.MAX_VALUE}
 * together with whatever follows it. It is eight 0xFF for each consecutive integer field from its
 * own on, eight more 0xFF, 0x00, and 0xFE minus the field's index. This order holds unless a row
 * key or a key segment {@linkplain #hasReservedPrefix starts with eight 0xFF}.
 */
public final class NullEncoding {
  private static final byte[] RESERVED_PREFIX = {-1, -1, -1, -1, -1, -1, -1, -1};

  private NullEncoding() {}

  public static byte[] encodeNull(IndexSpec spec, int fieldIndex) {
    List<IndexField> fields = spec.fields();
    int endIndex = fieldIndex;
    while (endIndex < fields.size() && fields.get(endIndex).type() == FieldType.INTEGER) {
      endIndex++;
    }
    int fillLength = (endIndex - fieldIndex) * Long.BYTES + RESERVED_PREFIX.length;
    byte[] encoding = new byte[fillLength + 2];
    Arrays.fill(encoding, 0, fillLength, (byte) 0xFF);
    encoding[fillLength + 1] = (byte) (0xFE - fieldIndex);
    return encoding;
  }

  /** Appends the 0x00 that ends an index key with a null, so that it is no prefix of another. */
  public static byte[] terminateKey(byte[] encodedFields) {
    return Arrays.copyOf(encodedFields, encodedFields.length + 1);
  }

  public static boolean hasReservedPrefix(byte[] bytes) {
    return Keys.hasPrefix(bytes, RESERVED_PREFIX);
  }

  /** Returns whether a field of {@code indexKey} is null. */
  public static boolean hasNullField(IndexSpec spec, byte[] indexKey) {
    return spec.fields().size() > 1
        && indexKey[indexKey.length - 1] == 0
        && IndexKeyBuilder.decodeValues(spec, indexKey).contains(null);
  }

  /** Consumes a null if {@code reader}, which reads all of {@code position}, is at one. */
  static boolean skipNull(IndexSpec spec, int fieldIndex, byte[] position, ByteReader reader) {
    int start = reader.getPosition();
    if (fieldIndex == 0 || !reader.hasRemaining() || position[start] != (byte) 0xFF) {
      return false;
    }
    byte[] encoding = encodeNull(spec, fieldIndex);
    int end = Math.min(position.length, start + encoding.length);
    boolean isNull = Arrays.equals(position, start, end, encoding, 0, encoding.length);
    if (isNull) {
      reader.skipBytes(encoding.length);
    }
    return isNull;
  }
}
