package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.KeyRange;

/**
 * Reads one page of rows. The reply is {@link ScanReply}.
 *
 * @param space 0 for a range of row keys, otherwise the id of the index whose positions are scanned
 * @param keysOnly whether the rows of the reply have empty values and revisions of 0
 */
public record ScanRequest(
    long viewId, int space, KeyRange range, boolean reverse, int limit, boolean keysOnly)
    implements ViewRequest {

  public static ScanRequest readFrom(ByteReader reader) {
    return new ScanRequest(
        reader.readVarLong(),
        reader.readVarInt(),
        KeyRange.readFrom(reader),
        reader.readBoolean(),
        reader.readVarInt(),
        reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(viewId).writeVarInt(space);
    range.writeTo(writer);
    writer.writeBoolean(reverse).writeVarInt(limit).writeBoolean(keysOnly);
  }
}
