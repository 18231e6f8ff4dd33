package io.revmirror.server.state;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;

/**
 * The part of a change batch that only store nodes read. The batch's format version covers it.
 *
 * @param clockMillis the cluster clock: the monotonic time that all leaders so far have measured.
 *     It never runs ahead of real time, whatever a wall clock does.
 * @param compactRevision a new {@link ReplicatedState#getCompactRevision}, or 0
 */
public record BatchMetadata(
    long clockMillis, BatchMark mark, long compactRevision, List<SessionChange> sessionChanges) {
  private static final BatchMark[] MARKS = BatchMark.values();

  static BatchMetadata decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    BatchMetadata metadata =
        new BatchMetadata(
            reader.readVarLong(),
            reader.readEnum(MARKS),
            reader.readVarLong(),
            reader.readList(SessionChange::readFrom));
    reader.requireEnd();
    return metadata;
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeVarLong(clockMillis)
        .writeEnum(mark)
        .writeVarLong(compactRevision)
        .writeList(sessionChanges, SessionChange::writeTo)
        .toByteArray();
  }
}
