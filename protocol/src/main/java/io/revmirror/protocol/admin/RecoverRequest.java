package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;
import java.util.UUID;

/**
 * Moves a node into the cluster of {@code plan}, unless it has a leader, or its {@code instanceId}
 * or {@code log} differ from its {@link RecoveryStatus}. The node replies once that is durable, and
 * restarts.
 *
 * @param predecessorIds the clusters that the successor replaces
 * @param usedRevision a revision that the first one of the successor must exceed
 * @param timeMillis the time that selects that first revision
 */
public record RecoverRequest(
    RecoveryPlan plan,
    List<UUID> predecessorIds,
    long usedRevision,
    long timeMillis,
    long instanceId,
    LogStatus log)
    implements AdminRequest {
  public static RecoverRequest readFrom(ByteReader reader) {
    return new RecoverRequest(
        RecoveryPlan.readFrom(reader),
        reader.readList(ByteReader::readUuid),
        reader.readVarLong(),
        reader.readLong(),
        reader.readLong(),
        LogStatus.readFrom(reader));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    plan.writeTo(writer);
    writer
        .writeList(predecessorIds, (id, output) -> output.writeUuid(id))
        .writeVarLong(usedRevision)
        .writeLong(timeMillis)
        .writeLong(instanceId);
    log.writeTo(writer);
  }
}
