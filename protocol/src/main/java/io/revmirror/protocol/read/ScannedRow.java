package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.StoredRow;

/**
 * One result of a scan. Its position is {@code indexKey} followed by the row key.
 *
 * @param indexKey empty in a scan of row keys
 */
public record ScannedRow(byte[] indexKey, StoredRow row) {
  public static ScannedRow readFrom(ByteReader reader) {
    return new ScannedRow(reader.readBytes(), StoredRow.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBytes(indexKey);
    row.writeTo(writer);
  }
}
