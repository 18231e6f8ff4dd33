package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.Arrays;

/**
 * A row that version 0.2.0 or earlier accepted and that its index would now reject.
 *
 * @param indexKey the entry of a unique index that the row shares, or empty if the index cannot
 *     interpret the row
 * @param message names the key, the index and the cause
 */
public record IndexViolation(byte[] key, byte[] indexKey, String message) {
  static IndexViolation readFrom(ByteReader reader) {
    return new IndexViolation(reader.readBytes(), reader.readBytes(), reader.readString());
  }

  void writeTo(ByteWriter writer) {
    writer.writeBytes(key).writeBytes(indexKey).writeString(message);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof IndexViolation violation
        && Arrays.equals(key, violation.key)
        && Arrays.equals(indexKey, violation.indexKey)
        && message.equals(violation.message);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(key);
  }
}
