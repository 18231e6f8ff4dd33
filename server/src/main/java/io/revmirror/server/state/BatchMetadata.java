package io.revmirror.server.state;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.OriginSection;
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

  public static BatchMetadata decode(ChangeBatch batch) {
    ByteReader reader = OriginSection.skipSection(batch);
    BatchMetadata metadata =
        new BatchMetadata(
            reader.readVarLong(),
            reader.readEnum(MARKS),
            reader.readVarLong(),
            reader.readList(SessionChange::readFrom));
    reader.requireEnd();
    return metadata;
  }

  /** Returns the whole metadata of a batch, which starts with {@code originSection}. */
  public byte[] encode(byte[] originSection) {
    return new ByteWriter(originSection.length + 64)
        .writeRaw(originSection)
        .writeVarLong(clockMillis)
        .writeEnum(mark)
        .writeVarLong(compactRevision)
        .writeList(sessionChanges, SessionChange::writeTo)
        .toByteArray();
  }
}
