package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import java.util.stream.Stream;

/** A JSON Pointer that an index reads in the rows under {@code keyPrefix}. */
public record IndexedPointer(byte[] keyPrefix, String pointer) {
  public static Stream<IndexedPointer> streamPointers(IndexDefinition index) {
    return index.spec().fields().stream()
        .filter(IndexField.Json.class::isInstance)
        .map(IndexField.Json.class::cast)
        .map(field -> new IndexedPointer(index.spec().keyPrefix(), field.pointer()));
  }

  static IndexedPointer readFrom(ByteReader reader) {
    return new IndexedPointer(reader.readBytes(), reader.readString());
  }

  void writeTo(ByteWriter writer) {
    writer.writeBytes(keyPrefix).writeString(pointer);
  }
}
