package io.revmirror.server.state;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.EtcdDeletion;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.read.SkippedRange;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The part of a change batch that only store nodes read. The batch's format version covers it. A
 * restore reads {@code skippedRange} with {@link SkippedRange#fromBatch}.
 *
 * @param clockMillis the cluster clock: the monotonic time that all leaders so far have measured.
 *     It never runs ahead of real time, whatever a wall clock does.
 * @param compactRevision a new {@link ReplicatedState#getCompactRevision}, or 0
 * @param skippedRange the revisions that the batch skips, if any
 * @param etcdDeletions those that followed the batch's commits, and that a later commit must record
 * @param epochId the id of the epoch that the batch starts, or 0
 * @param predecessorId the cluster that a recovery continues with this batch, if any
 */
public record BatchMetadata(
    long clockMillis,
    BatchMark mark,
    long compactRevision,
    List<SessionChange> sessionChanges,
    @Nullable SkippedRange skippedRange,
    List<EtcdDeletion> etcdDeletions,
    long epochId,
    @Nullable UUID predecessorId) {
  private static final BatchMark[] MARKS = BatchMark.values();

  public BatchMetadata(
      long clockMillis, BatchMark mark, long compactRevision, List<SessionChange> sessionChanges) {
    this(clockMillis, mark, compactRevision, sessionChanges, null, List.of());
  }

  public BatchMetadata(
      long clockMillis,
      BatchMark mark,
      long compactRevision,
      List<SessionChange> sessionChanges,
      @Nullable SkippedRange skippedRange,
      List<EtcdDeletion> etcdDeletions) {
    this(clockMillis, mark, compactRevision, sessionChanges, skippedRange, etcdDeletions, 0, null);
  }

  /** Returns {@code history} after this metadata's batch, which follows {@code baseRevision}. */
  public ClusterHistory extendHistory(ClusterHistory history, long baseRevision) {
    ClusterHistory extended =
        epochId == 0 ? history : history.withEpoch(new ClusterHistory.Epoch(epochId, baseRevision));
    if (skippedRange == null) {
      return extended;
    }
    return predecessorId == null
        ? extended.withSkippedRanges(List.of(skippedRange))
        : extended.createSuccessor(predecessorId, skippedRange);
  }

  /** Returns a copy of {@code batch} that starts an epoch. The history hash does not change. */
  public static ChangeBatch addEpochId(ChangeBatch batch, long epochId) {
    BatchMetadata original = decode(batch);
    byte[] bytes = batch.getBytes();
    int prefixLength = bytes.length - original.encode(new byte[0]).length;
    return ChangeBatch.decode(
        new BatchMetadata(
                original.clockMillis,
                original.mark,
                original.compactRevision,
                original.sessionChanges,
                original.skippedRange,
                original.etcdDeletions,
                epochId,
                original.predecessorId)
            .encode(Arrays.copyOf(bytes, prefixLength)));
  }

  public static BatchMetadata decode(ChangeBatch batch) {
    ByteReader reader = OriginSection.skipSection(batch);
    BatchMetadata metadata =
        new BatchMetadata(
            reader.readVarLong(),
            reader.readEnum(MARKS),
            reader.readVarLong(),
            reader.readList(SessionChange::readFrom),
            batch.skipsRevisions() ? SkippedRange.readFrom(reader) : null,
            reader.hasRemaining() ? reader.readList(EtcdDeletion::readFrom) : List.of(),
            reader.hasRemaining() ? reader.readLong() : 0,
            reader.hasRemaining() ? reader.readUuid() : null);
    reader.requireEnd();
    return metadata;
  }

  /** Returns the whole metadata of a batch, which starts with {@code originSection}. */
  public byte[] encode(byte[] originSection) {
    ByteWriter writer =
        new ByteWriter(originSection.length + 64)
            .writeRaw(originSection)
            .writeVarLong(clockMillis)
            .writeEnum(mark)
            .writeVarLong(compactRevision)
            .writeList(sessionChanges, SessionChange::writeTo);
    if (skippedRange != null) {
      skippedRange.writeTo(writer);
    }
    boolean hasEpochField = epochId != 0 || predecessorId != null;
    if (!etcdDeletions.isEmpty() || hasEpochField) {
      writer.writeList(etcdDeletions, EtcdDeletion::writeTo);
    }
    if (hasEpochField) {
      writer.writeLong(epochId);
    }
    if (predecessorId != null) {
      writer.writeUuid(predecessorId);
    }
    return writer.toByteArray();
  }
}
