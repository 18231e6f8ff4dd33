package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/**
 * A row or index entry on which transactions have recently conflicted.
 *
 * @param indexName empty for a row
 * @param key the row key or the field values, formatted for display
 */
public record HotEntryStatus(String indexName, String key, long conflictCount) {
  public static HotEntryStatus readFrom(ByteReader reader) {
    return new HotEntryStatus(reader.readString(), reader.readString(), reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(indexName);
    writer.writeString(key);
    writer.writeVarLong(conflictCount);
  }
}
