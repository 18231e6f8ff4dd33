package io.revmirror.client.internal.history;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/**
 * The catalog's description of a snapshot file.
 *
 * @param timeMillis the local time at which its download ended, or {@link #UNKNOWN_TIME} if no
 *     leader's clock agreed
 * @param uptimeMillis the {@link Catalog#uptimeMillis} at that time
 */
public record SnapshotEntry(
    long revision, long timeMillis, long fileBytes, long uptimeMillis, RunId runId) {
  /** Is later than every requested time. */
  static final long UNKNOWN_TIME = Long.MAX_VALUE;

  static SnapshotEntry readFrom(ByteReader reader, int version) {
    return new SnapshotEntry(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        version == 1 ? 0 : reader.readVarLong(),
        version < 3 ? RunId.LEGACY : RunId.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeVarLong(timeMillis).writeVarLong(fileBytes);
    writer.writeVarLong(uptimeMillis);
    runId.writeTo(writer);
  }

  public String getFileName() {
    return runId.formatDataFileName(revision, ".snapshot");
  }
}
