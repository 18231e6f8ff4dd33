package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/** A committed log entry that {@code nodeId} is known to have synced. */
public record SyncedPosition(int nodeId, long index, long term) {
  public static SyncedPosition readFrom(ByteReader reader) {
    return new SyncedPosition(reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(nodeId);
    writer.writeVarLong(index);
    writer.writeVarLong(term);
  }
}
