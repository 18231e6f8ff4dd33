package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * One node's quotas and its use of them.
 *
 * @param memoryUsedBytes the off-heap memory of the current rows and indexes
 * @param maxRowBytes the longest key and value that the node can add. It is {@link #ANY_ROW_BYTES}
 *     unless its free memory is fragmented.
 * @param diskUsedBytes the log and the newest checkpoint
 * @param diskSpaceLow whether the free space is too small for {@code diskUsedBytes}, as it is if
 *     other programs fill the file system
 */
public record QuotaStatus(
    long memoryUsedBytes,
    long memoryQuotaBytes,
    int maxRowBytes,
    long diskUsedBytes,
    long diskQuotaBytes,
    boolean diskSpaceLow)
    implements Message {
  public static final int ANY_ROW_BYTES = Integer.MAX_VALUE;

  public static QuotaStatus readFrom(ByteReader reader) {
    return new QuotaStatus(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(memoryUsedBytes).writeVarLong(memoryQuotaBytes).writeVarInt(maxRowBytes);
    writer.writeVarLong(diskUsedBytes).writeVarLong(diskQuotaBytes).writeBoolean(diskSpaceLow);
  }
}
