package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * What a node reports to peers of version 0.5.0 or later, before each {@link QuotaStatus}.
 *
 * @param availableDiskBytes the disk use at which {@link QuotaStatus#diskSpaceLow} begins
 * @param memoryQuotas the last known quota of each voter, also of one that is down
 * @param isCheckpointOverdue whether the log has outgrown the headroom, and a checkpoint would free
 *     it
 */
public record QuotaDetails(
    long availableDiskBytes, List<MemoryQuota> memoryQuotas, boolean isCheckpointOverdue)
    implements Message {
  /** The memory quota of one node. */
  public record MemoryQuota(int nodeId, long quotaBytes) {
    public static MemoryQuota readFrom(ByteReader reader) {
      return new MemoryQuota(reader.readVarInt(), reader.readVarLong());
    }

    public void writeTo(ByteWriter writer) {
      writer.writeVarInt(nodeId).writeVarLong(quotaBytes);
    }
  }

  public static QuotaDetails readFrom(ByteReader reader) {
    return new QuotaDetails(
        reader.readVarLong(), reader.readList(MemoryQuota::readFrom), reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(availableDiskBytes).writeList(memoryQuotas, MemoryQuota::writeTo);
    writer.writeBoolean(isCheckpointOverdue);
  }
}
