package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.KeyRange;

/**
 * A range that a transaction read.
 *
 * @param space 0 for row keys, otherwise the id of the index whose positions were read
 */
public record ReadRange(int space, KeyRange range) {
  public static ReadRange readFrom(ByteReader reader) {
    return new ReadRange(reader.readVarInt(), KeyRange.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(space);
    range.writeTo(writer);
  }
}
