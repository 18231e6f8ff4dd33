package io.revmirror.client.internal.history;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.Locale;

/**
 * The catalog's description of a segment file, which holds the commits after {@code baseRevision}
 * up to {@code lastRevision}.
 *
 * @param historyHash that of {@code lastRevision}
 * @param fileBytes the synced length. Bytes after it belong to an interrupted write.
 * @param maxTimeMillis the latest time of its commits, or 0
 */
public record Segment(
    long baseRevision, long lastRevision, long historyHash, long fileBytes, long maxTimeMillis) {
  static Segment createEmpty(long revision, long historyHash) {
    return new Segment(revision, revision, historyHash, 0, 0);
  }

  static Segment readFrom(ByteReader reader) {
    return new Segment(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(baseRevision).writeVarLong(lastRevision).writeLong(historyHash);
    writer.writeVarLong(fileBytes).writeVarLong(maxTimeMillis);
  }

  String getFileName() {
    return String.format(Locale.ROOT, "%019d.segment", baseRevision);
  }
}
