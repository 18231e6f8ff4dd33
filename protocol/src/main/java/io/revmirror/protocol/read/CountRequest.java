package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.KeyRange;

/**
 * Counts rows or index entries. The reply is {@link CountReply}.
 *
 * @param space 0 for a range of row keys, otherwise an index id
 */
public record CountRequest(long viewId, int space, KeyRange range) implements ViewRequest {
  public static CountRequest readFrom(ByteReader reader) {
    return new CountRequest(reader.readVarLong(), reader.readVarInt(), KeyRange.readFrom(reader));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(viewId).writeVarInt(space);
    range.writeTo(writer);
  }
}
