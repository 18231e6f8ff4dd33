package io.revmirror.client.internal.history;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/**
 * The catalog's description of a segment file, which holds the commits after {@code baseRevision}
 * up to {@code lastRevision}.
 *
 * @param historyHash that of {@code lastRevision}
 * @param fileBytes the synced length. Bytes after it belong to an interrupted write.
 * @param maxTimeMillis the latest time of its commits, or 0 if they have none
 * @param minTimeMillis the earliest such time, or 0 if it is unknown
 * @param runId the run that wrote it. No other run appends to it.
 */
public record Segment(
    long baseRevision,
    long lastRevision,
    long historyHash,
    long fileBytes,
    long maxTimeMillis,
    long minTimeMillis,
    RunId runId) {
  static Segment createEmpty(long revision, long historyHash, RunId runId) {
    return new Segment(revision, revision, historyHash, 0, 0, Long.MAX_VALUE, runId);
  }

  static Segment readFrom(ByteReader reader, int version) {
    return new Segment(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        version == 1 ? 0 : reader.readVarLong(),
        version < 3 ? RunId.LEGACY : RunId.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(baseRevision).writeVarLong(lastRevision).writeLong(historyHash);
    writer.writeVarLong(fileBytes).writeVarLong(maxTimeMillis).writeVarLong(minTimeMillis);
    runId.writeTo(writer);
  }

  String getFileName() {
    return runId.formatDataFileName(baseRevision, ".segment");
  }
}
