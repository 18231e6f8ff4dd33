package io.revmirror.protocol.read;

import com.fasterxml.jackson.core.JsonPointer;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import java.util.Set;
import java.util.stream.Stream;

/** A JSON Pointer that an index reads in the rows under {@code keyPrefix}. */
public record IndexedPointer(byte[] keyPrefix, String pointer) {
  public static Stream<IndexedPointer> streamPointers(IndexDefinition index) {
    return index.spec().fields().stream()
        .filter(IndexField.Json.class::isInstance)
        .map(IndexField.Json.class::cast)
        .map(field -> new IndexedPointer(index.spec().keyPrefix(), field.pointer()));
  }

  /** Returns {@code name} in lower case, without spaces and invisible characters. */
  public static String normalizeName(String name) {
    StringBuilder normalized = new StringBuilder(name.length());
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      if (!Character.isWhitespace(character)
          && !Character.isSpaceChar(character)
          && Character.getType(character) != Character.FORMAT) {
        normalized.append(Character.toLowerCase(Character.toUpperCase(character)));
      }
    }
    return normalized.toString();
  }

  /** Returns the start of the pointer that {@code normalizedNames} and array indexes reach. */
  public String truncateToNames(Set<String> normalizedNames) {
    int length = 0;
    for (JsonPointer path = JsonPointer.compile(pointer); !path.matches(); path = path.tail()) {
      if (normalizedNames.contains(normalizeName(path.getMatchingProperty()))) {
        length = pointer.length() - path.tail().length();
      } else if (!path.mayMatchElement()) {
        break;
      }
    }
    return pointer.substring(0, length);
  }

  static IndexedPointer readFrom(ByteReader reader) {
    return new IndexedPointer(reader.readBytes(), reader.readString());
  }

  void writeTo(ByteWriter writer) {
    writer.writeBytes(keyPrefix).writeString(pointer);
  }
}
