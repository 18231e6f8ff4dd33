package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What one node contributes to a {@link RecoveryPlan}.
 *
 * @param instanceId random, and different after each start of the node
 * @param predecessorIds the clusters whose recovery the node has applied, oldest first
 * @param plan the recovery by which the node entered {@code clusterId}, if any
 * @param configuredMembers the {@code members} of the node's configuration, and the peers with a
 *     log that have connected although neither those nor {@code topology} list them
 * @param incarnationsHash identifies the incarnations in the last membership of {@code log}
 * @param committedRevision the revision through which {@code log} is known to be committed
 * @param isDamaged whether the disk counts as damaged in elections of {@code clusterId}
 * @param isIntact whether the disk is not known to have lost entries of {@link #getLogClusterId}
 */
public record RecoveryStatus(
    int nodeId,
    long instanceId,
    UUID clusterId,
    List<UUID> predecessorIds,
    @Nullable RecoveryPlan plan,
    Topology topology,
    List<Member> configuredMembers,
    List<Integer> removedIds,
    List<String> revokedNames,
    LogStatus log,
    long incarnationsHash,
    long committedRevision,
    boolean isDamaged,
    boolean isIntact,
    long timeMillis)
    implements Message {
  public static RecoveryStatus readFrom(ByteReader reader) {
    return new RecoveryStatus(
        reader.readVarInt(),
        reader.readLong(),
        reader.readUuid(),
        reader.readList(ByteReader::readUuid),
        reader.readBoolean() ? RecoveryPlan.readFrom(reader) : null,
        Topology.readFrom(reader),
        reader.readList(Member::readFrom),
        reader.readList(ByteReader::readVarInt),
        reader.readList(ByteReader::readString),
        LogStatus.readFrom(reader),
        reader.readLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeVarInt(nodeId)
        .writeLong(instanceId)
        .writeUuid(clusterId)
        .writeList(predecessorIds, (id, output) -> output.writeUuid(id))
        .writeBoolean(plan != null);
    if (plan != null) {
      plan.writeTo(writer);
    }
    topology.writeTo(writer);
    writer
        .writeList(configuredMembers, Member::writeTo)
        .writeList(removedIds, (id, output) -> output.writeVarInt(id))
        .writeList(revokedNames, (name, output) -> output.writeString(name));
    log.writeTo(writer);
    writer
        .writeLong(incarnationsHash)
        .writeVarLong(committedRevision)
        .writeBoolean(isDamaged)
        .writeBoolean(isIntact)
        .writeLong(timeMillis);
  }

  /** Returns whether the node has entered a recovered cluster, but has none of its entries yet. */
  public boolean isPending() {
    return plan != null && log.term() < plan.term();
  }

  /** Returns the cluster that wrote the last entry of {@code log}. */
  public UUID getLogClusterId() {
    return plan != null && isPending() ? plan.previousClusterId() : clusterId;
  }

  public boolean isLeader() {
    return topology.leaderId() == nodeId;
  }
}
