package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.VersionedMessage;
import io.revmirror.protocol.WireVersion;
import java.util.UUID;

/** The reply that accepts a {@link Hello}. */
public record Welcome(UUID clusterId, int nodeId, Topology topology, ClusterHistory history)
    implements VersionedMessage {
  public Welcome(UUID clusterId, int nodeId, Topology topology) {
    this(clusterId, nodeId, topology, ClusterHistory.EMPTY);
  }

  public static Welcome readFrom(ByteReader reader, WireVersion version) {
    return new Welcome(
        reader.readUuid(),
        reader.readVarInt(),
        Topology.readFrom(reader),
        version.isAtLeast(WireVersion.V0_6_0)
            ? ClusterHistory.readFrom(reader)
            : ClusterHistory.EMPTY);
  }

  @Override
  public void writeTo(ByteWriter writer, WireVersion version) {
    writer.writeUuid(clusterId).writeVarInt(nodeId);
    topology.writeTo(writer, version);
    if (version.isAtLeast(WireVersion.V0_6_0)) {
      history.writeTo(writer);
    }
  }
}
