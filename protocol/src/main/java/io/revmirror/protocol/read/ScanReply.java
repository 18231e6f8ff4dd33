package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * One page of rows, which a byte limit may make shorter than requested.
 *
 * @param hasMore false if the range has no rows after this page
 */
public record ScanReply(long revision, List<ScannedRow> rows, boolean hasMore) implements Message {
  public static ScanReply readFrom(ByteReader reader) {
    return new ScanReply(
        reader.readVarLong(), reader.readList(ScannedRow::readFrom), reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeList(rows, ScannedRow::writeTo).writeBoolean(hasMore);
  }
}
