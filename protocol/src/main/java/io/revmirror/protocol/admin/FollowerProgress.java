package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/**
 * The leader's view of another member.
 *
 * @param lagEntries the number of log entries that the member has yet to sync
 * @param active whether it has responded recently
 */
public record FollowerProgress(int nodeId, long lagEntries, boolean verified, boolean active) {
  public static FollowerProgress readFrom(ByteReader reader) {
    return new FollowerProgress(
        reader.readVarInt(), reader.readVarLong(), reader.readBoolean(), reader.readBoolean());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(nodeId);
    writer.writeVarLong(lagEntries);
    writer.writeBoolean(verified);
    writer.writeBoolean(active);
  }
}
