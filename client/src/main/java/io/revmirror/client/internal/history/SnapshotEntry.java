package io.revmirror.client.internal.history;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.Locale;

/**
 * The catalog's description of a snapshot file.
 *
 * @param timeMillis the local time at which its download ended
 */
public record SnapshotEntry(long revision, long timeMillis, long fileBytes) {
  static SnapshotEntry readFrom(ByteReader reader) {
    return new SnapshotEntry(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeVarLong(timeMillis).writeVarLong(fileBytes);
  }

  String getFileName() {
    return String.format(Locale.ROOT, "%019d.snapshot", revision);
  }
}
