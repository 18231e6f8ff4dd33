package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.regex.Pattern;

/** One component of an index key: where in the row it comes from, and its type. */
public sealed interface IndexField {
  FieldType type();

  default IndexField withType(FieldType newType) {
    return switch (this) {
      case Json field -> new Json(field.pointer(), newType);
      case KeySegment field -> new KeySegment(field.segmentIndex(), newType);
    };
  }

  /** Returns a string field at a JSON Pointer into the value. */
  static IndexField ofJson(String pointer) {
    return ofJson(pointer, FieldType.STRING);
  }

  static IndexField ofJson(String pointer, FieldType type) {
    return new Json(pointer, type);
  }

  static IndexField ofKeySegment(int segmentIndex, FieldType type) {
    return new KeySegment(segmentIndex, type);
  }

  static IndexField readFrom(ByteReader reader) {
    FieldType type = reader.readEnum(FieldType.values());
    boolean isJson = reader.readBoolean();
    return isJson ? new Json(reader.readString(), type) : new KeySegment(reader.readVarInt(), type);
  }

  default void writeTo(ByteWriter writer) {
    writer.writeEnum(type());
    switch (this) {
      case Json field -> writer.writeBoolean(true).writeString(field.pointer());
      case KeySegment field -> writer.writeBoolean(false).writeVarInt(field.segmentIndex());
    }
  }

  /**
   * A member of the JSON value. An array there, or on the way there, gives one index entry for each
   * distinct value in its elements. A numeric segment selects one element.
   *
   * @param pointer an RFC 6901 JSON Pointer, such as {@code /owner}
   */
  record Json(String pointer, FieldType type) implements IndexField {
    private static final int MAX_POINTER_LENGTH = 1024;
    private static final Pattern INVALID_ESCAPE = Pattern.compile("~(?![01])");

    public Json {
      if (pointer.length() > MAX_POINTER_LENGTH) {
        throw new IllegalArgumentException(
            "pointer has " + pointer.length() + " characters, limit " + MAX_POINTER_LENGTH);
      }
      if (!pointer.startsWith("/") || INVALID_ESCAPE.matcher(pointer).find()) {
        throw new IllegalArgumentException(
            "pointer '" + pointer + "' is not a JSON Pointer to a member, such as /owner");
      }
    }
  }

  /**
   * A segment of the key.
   *
   * @param segmentIndex the zero-based index among the {@code /}-separated segments that follow the
   *     index's key prefix
   */
  record KeySegment(int segmentIndex, FieldType type) implements IndexField {
    public KeySegment {
      if (segmentIndex < 0) {
        throw new IllegalArgumentException("segmentIndex must not be negative: " + segmentIndex);
      }
    }
  }
}
