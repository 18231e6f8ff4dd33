package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Topology;
import java.util.List;
import java.util.UUID;

/**
 * What one node reports about itself.
 *
 * @param ready whether the node is verified and has recently caught up with a majority
 * @param detail why the node is not ready, or another warning; otherwise empty
 * @param followers empty unless the node leads
 * @param mirrors the mirrors that probe this node
 * @param hotEntries empty unless the node leads
 */
public record NodeStatus(
    UUID clusterId,
    int nodeId,
    NodeRole role,
    boolean ready,
    String detail,
    Topology topology,
    ReplicaStatus replica,
    CommitLatency commitLatency,
    List<FollowerProgress> followers,
    List<MirrorStatus> mirrors,
    List<IndexStatus> indexes,
    List<HotEntryStatus> hotEntries)
    implements Message {
  public static NodeStatus readFrom(ByteReader reader) {
    return new NodeStatus(
        reader.readUuid(),
        reader.readVarInt(),
        reader.readEnum(NodeRole.values()),
        reader.readBoolean(),
        reader.readString(),
        Topology.readFrom(reader),
        ReplicaStatus.readFrom(reader),
        CommitLatency.readFrom(reader),
        reader.readList(FollowerProgress::readFrom),
        reader.readList(MirrorStatus::readFrom),
        reader.readList(IndexStatus::readFrom),
        reader.readList(HotEntryStatus::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeUuid(clusterId);
    writer.writeVarInt(nodeId);
    writer.writeEnum(role);
    writer.writeBoolean(ready);
    writer.writeString(detail);
    topology.writeTo(writer);
    replica.writeTo(writer);
    commitLatency.writeTo(writer);
    writer.writeList(followers, FollowerProgress::writeTo);
    writer.writeList(mirrors, MirrorStatus::writeTo);
    writer.writeList(indexes, IndexStatus::writeTo);
    writer.writeList(hotEntries, HotEntryStatus::writeTo);
  }
}
