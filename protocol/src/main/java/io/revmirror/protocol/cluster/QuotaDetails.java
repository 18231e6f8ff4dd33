package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.VersionedMessage;
import io.revmirror.protocol.WireVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node reports to its peers, before each {@link QuotaStatus}.
 *
 * @param availableDiskBytes the disk use at which {@link QuotaStatus#diskSpaceLow} begins
 * @param memoryQuotas the last known quota of each voter, also of one that is down
 * @param isCheckpointOverdue whether the log has outgrown the headroom, and a checkpoint would free
 *     it
 * @param logSpaceBytes what its log can still append, or null from a node of version 0.5.0
 */
public record QuotaDetails(
    long availableDiskBytes,
    List<MemoryQuota> memoryQuotas,
    boolean isCheckpointOverdue,
    @Nullable Long logSpaceBytes)
    implements VersionedMessage {
  /** The memory quota of one node. */
  public record MemoryQuota(int nodeId, long quotaBytes) {
    public static MemoryQuota readFrom(ByteReader reader) {
      return new MemoryQuota(reader.readVarInt(), reader.readVarLong());
    }

    public void writeTo(ByteWriter writer) {
      writer.writeVarInt(nodeId).writeVarLong(quotaBytes);
    }
  }

  public static QuotaDetails readFrom(ByteReader reader, WireVersion version) {
    return new QuotaDetails(
        reader.readVarLong(),
        reader.readList(MemoryQuota::readFrom),
        reader.readBoolean(),
        version.isAtLeast(WireVersion.V0_6_0) && reader.readBoolean()
            ? reader.readVarLong()
            : null);
  }

  @Override
  public void writeTo(ByteWriter writer, WireVersion version) {
    writer.writeVarLong(availableDiskBytes).writeList(memoryQuotas, MemoryQuota::writeTo);
    writer.writeBoolean(isCheckpointOverdue);
    if (version.isAtLeast(WireVersion.V0_6_0)) {
      writer.writeBoolean(logSpaceBytes != null);
      if (logSpaceBytes != null) {
        writer.writeVarLong(logSpaceBytes);
      }
    }
  }
}
