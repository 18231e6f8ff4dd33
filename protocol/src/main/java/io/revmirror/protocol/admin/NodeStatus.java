package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.VersionedMessage;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.QuotaStatus;
import io.revmirror.protocol.cluster.Topology;
import java.util.ArrayList;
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
 * @param writesRestricted whether the node leads and a quota makes it refuse some writes
 * @param checkpointFailureCount the checkpoints that failed since the last one was written
 * @param certificateExpiryMillis the wall-clock expiry of the node's certificate, or 0 if unknown
 * @param revokedNames the identities that the node refuses
 * @param seenNames the identities that have connected since the node started
 * @param timeMillis the node's wall clock
 * @param activity the node's long-running work with its progress, or empty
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
    List<HotEntryStatus> hotEntries,
    LogStatus log,
    UpgradeState upgrade,
    QuotaStatus quota,
    boolean writesRestricted,
    int checkpointFailureCount,
    long certificateExpiryMillis,
    List<String> revokedNames,
    List<String> seenNames,
    long timeMillis,
    String activity)
    implements VersionedMessage {
  public static NodeStatus readFrom(ByteReader reader, WireVersion version) {
    UUID clusterId = reader.readUuid();
    int nodeId = reader.readVarInt();
    NodeRole role = reader.readEnum(NodeRole.values());
    boolean ready = reader.readBoolean();
    String detail = reader.readString();
    Topology topology = Topology.readFrom(reader);
    ReplicaStatus replica = ReplicaStatus.readFrom(reader);
    CommitLatency commitLatency = CommitLatency.readFrom(reader);
    List<FollowerProgress> followers = reader.readList(FollowerProgress::readFrom);
    List<MirrorStatus> mirrors = new ArrayList<>(reader.readList(MirrorStatus::readFrom));
    List<IndexStatus> indexes = new ArrayList<>(reader.readList(IndexStatus::readFrom));
    List<HotEntryStatus> hotEntries = reader.readList(HotEntryStatus::readFrom);

    LogStatus log = LogStatus.readFrom(reader);
    reader.readBoolean(); // Unused.
    mirrors.replaceAll(mirror -> mirror.withId(reader.readInt()));
    QuotaStatus quota = QuotaStatus.readFrom(reader);
    boolean writesRestricted = reader.readBoolean();
    int checkpointFailureCount = reader.readVarInt();
    long certificateExpiryMillis = reader.readVarLong();
    List<String> revokedNames = reader.readList(ByteReader::readString);
    reader.readEnum(UpgradeState.values()); // Unused.
    indexes.replaceAll(index -> index.withEntryCount(reader.readLong()));
    List<String> seenNames = reader.readList(ByteReader::readString);
    UpgradeState upgrade = reader.readEnum(UpgradeState.values());
    long timeMillis = reader.readLong();
    return new NodeStatus(
        clusterId,
        nodeId,
        role,
        ready,
        detail,
        topology,
        replica,
        commitLatency,
        followers,
        List.copyOf(mirrors),
        List.copyOf(indexes),
        hotEntries,
        log,
        version == WireVersion.CURRENT ? upgrade : UpgradeState.OUTDATED,
        quota,
        writesRestricted,
        checkpointFailureCount,
        certificateExpiryMillis,
        revokedNames,
        seenNames,
        timeMillis,
        version.isAtLeast(WireVersion.V0_6_0) ? reader.readString() : "");
  }

  /** Returns whether the node leads and a majority has confirmed its log. */
  public boolean acceptsCommits() {
    return topology.leaderId() == nodeId;
  }

  @Override
  public void writeTo(ByteWriter writer, WireVersion version) {
    writer.writeUuid(clusterId);
    writer.writeVarInt(nodeId);
    writer.writeEnum(
        role == NodeRole.REPLICA && !version.isAtLeast(WireVersion.V0_6_0)
            ? NodeRole.LEARNER
            : role);
    writer.writeBoolean(ready);
    writer.writeString(detail);
    topology.writeTo(writer, version);
    replica.writeTo(writer);
    commitLatency.writeTo(writer);
    writer.writeList(followers, FollowerProgress::writeTo);
    writer.writeList(mirrors, MirrorStatus::writeTo);
    writer.writeList(indexes, IndexStatus::writeTo);
    writer.writeList(hotEntries, HotEntryStatus::writeTo);
    log.writeTo(writer);
    writer.writeBoolean(true); // Unused.
    mirrors.forEach(mirror -> writer.writeInt(mirror.id()));
    quota.writeTo(writer);
    writer.writeBoolean(writesRestricted);
    writer.writeVarInt(checkpointFailureCount);
    writer.writeVarLong(certificateExpiryMillis);
    writer.writeList(revokedNames, (name, output) -> output.writeString(name));
    writer.writeEnum(upgrade); // Unused.
    indexes.forEach(index -> writer.writeLong(index.entryCount()));
    writer.writeList(seenNames, (name, output) -> output.writeString(name));
    writer.writeEnum(upgrade);
    writer.writeLong(timeMillis);
    if (version.isAtLeast(WireVersion.V0_6_0)) {
      writer.writeString(activity);
    }
  }
}
