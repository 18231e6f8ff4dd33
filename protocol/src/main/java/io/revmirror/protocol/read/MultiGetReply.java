package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * The rows that exist among the first {@code keyCount} requested keys.
 *
 * @param keyCount lower than requested if the byte limit of a page was reached
 */
public record MultiGetReply(long revision, int keyCount, List<StoredRow> rows) implements Message {
  public static MultiGetReply readFrom(ByteReader reader) {
    return new MultiGetReply(
        reader.readVarLong(), reader.readVarInt(), reader.readList(StoredRow::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeVarInt(keyCount).writeList(rows, StoredRow::writeTo);
  }
}
