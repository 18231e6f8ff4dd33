package io.revmirror.server.disk;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.admin.RecoveryPlan;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The state file that moves a data directory into a recovered cluster. Its header names that
 * cluster, so one atomic write decides the move. The next start does the remaining work.
 *
 * @param predecessorIds the clusters whose state files and checkpoints the directory may hold
 * @param plan null on an empty node that joined after the recovery
 * @param wasIntact whether the disk was undamaged in the previous cluster
 * @param position the end of the log when the node accepted the plan
 * @param foundingEntries the entries that follow {@code position}; empty except on the source
 */
public record RecoveryRecord(
    List<UUID> predecessorIds,
    Stage stage,
    @Nullable RecoveryPlan plan,
    boolean wasIntact,
    LogPosition position,
    List<LogEntry> foundingEntries) {
  /** The value in a directory that was never recovered. */
  public static final RecoveryRecord NONE = ofPredecessors(List.of());

  /** The next step. Each one can be repeated after a crash. */
  public enum Stage {
    /** Move the log and the checkpoints into a subdirectory. */
    RETIRE_FILES,
    /** Append the founding entries, and declare the disk undamaged. */
    WRITE_LOG,
    COMPLETE
  }

  public static RecoveryRecord ofPredecessors(List<UUID> predecessorIds) {
    return new RecoveryRecord(
        predecessorIds, Stage.COMPLETE, null, false, LogPosition.ZERO, List.of());
  }

  static RecoveryRecord readFrom(ByteReader reader) {
    return new RecoveryRecord(
        reader.readList(ByteReader::readUuid),
        reader.readEnum(Stage.values()),
        reader.readBoolean() ? RecoveryPlan.readFrom(reader) : null,
        reader.readBoolean(),
        new LogPosition(reader.readVarLong(), reader.readVarLong()),
        reader.readList(RecoveryRecord::readEntry));
  }

  ByteWriter encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeList(predecessorIds, (id, output) -> output.writeUuid(id))
            .writeEnum(stage)
            .writeBoolean(plan != null);
    if (plan != null) {
      plan.writeTo(writer);
    }
    return writer
        .writeBoolean(wasIntact)
        .writeVarLong(position.index())
        .writeVarLong(position.term())
        .writeList(foundingEntries, RecoveryRecord::writeEntry);
  }

  /** Returns the term that a log must have reached to lead this cluster. */
  public long getMinLogTerm() {
    return plan == null ? 0 : plan.term();
  }

  /** Returns the record of the subdirectory that receives the log. It keeps {@code position}. */
  RecoveryRecord toRetiredRecord() {
    return new RecoveryRecord(predecessorIds, Stage.COMPLETE, null, false, position, List.of());
  }

  public RecoveryRecord withStage(Stage newStage) {
    return new RecoveryRecord(predecessorIds, newStage, plan, wasIntact, position, foundingEntries);
  }

  private static LogEntry readEntry(ByteReader reader) {
    return new LogEntry(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readEnum(EntryType.values()),
        reader.readBytes());
  }

  private static void writeEntry(LogEntry entry, ByteWriter writer) {
    writer
        .writeVarLong(entry.index())
        .writeVarLong(entry.term())
        .writeEnum(entry.type())
        .writeBytes(entry.payload());
  }
}
