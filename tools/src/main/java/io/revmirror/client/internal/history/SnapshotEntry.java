package io.revmirror.client.internal.history;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.Locale;

/**
 * The catalog's description of a snapshot file.
 *
 * @param timeMillis the local time at which its download ended, or {@link #UNKNOWN_TIME} if no
 *     leader's clock agreed
 * @param uptimeMillis the {@link Catalog#uptimeMillis} at that time
 */
public record SnapshotEntry(long revision, long timeMillis, long fileBytes, long uptimeMillis) {
  /** Is later than every requested time. */
  static final long UNKNOWN_TIME = Long.MAX_VALUE;

  static SnapshotEntry readFrom(ByteReader reader, boolean isVersion1) {
    return new SnapshotEntry(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        isVersion1 ? 0 : reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeVarLong(timeMillis).writeVarLong(fileBytes);
    writer.writeVarLong(uptimeMillis);
  }

  String getFileName() {
    return String.format(Locale.ROOT, "%019d.snapshot", revision);
  }
}
