package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import java.util.UUID;

/** The reply that accepts a {@link Hello}. */
public record Welcome(UUID clusterId, int nodeId, Topology topology) implements Message {
  public static Welcome readFrom(ByteReader reader) {
    return new Welcome(reader.readUuid(), reader.readVarInt(), Topology.readFrom(reader));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeUuid(clusterId).writeVarInt(nodeId);
    topology.writeTo(writer);
  }
}
