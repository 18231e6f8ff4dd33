package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;
import java.util.UUID;

/**
 * How the remaining nodes of a cluster without a leader found its successor.
 *
 * @param clusterId the id of the successor
 * @param previousClusterId the cluster whose log the successor continues
 * @param sourceId the node with the most current log, which appends the founding entries to it
 * @param absentIds the nodes that the successor counts as removed
 * @param retiredIds the nodes whose log may contradict the source's, and which set their files
 *     aside
 * @param term the term of the second founding entry. The first has the previous term, which is
 *     above that of every remaining node too.
 * @param committedRevision the highest revision that a remaining node knew to be committed. The
 *     commits after it are the <em>tail</em>.
 * @param lastRevision the revision at which the log of the source ends
 * @param hasIntactMajority whether a majority of the voters remains with undamaged disks, so that
 *     no saved commit is lost unless one of those disks was rolled back
 */
public record RecoveryPlan(
    UUID clusterId,
    UUID previousClusterId,
    int sourceId,
    List<Integer> absentIds,
    List<Integer> retiredIds,
    long term,
    long committedRevision,
    long lastRevision,
    boolean hasIntactMajority) {
  public static RecoveryPlan readFrom(ByteReader reader) {
    return new RecoveryPlan(
        reader.readUuid(),
        reader.readUuid(),
        reader.readVarInt(),
        reader.readList(ByteReader::readVarInt),
        reader.readList(ByteReader::readVarInt),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean());
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeUuid(clusterId)
        .writeUuid(previousClusterId)
        .writeVarInt(sourceId)
        .writeList(absentIds, (id, output) -> output.writeVarInt(id))
        .writeList(retiredIds, (id, output) -> output.writeVarInt(id))
        .writeVarLong(term)
        .writeVarLong(committedRevision)
        .writeVarLong(lastRevision)
        .writeBoolean(hasIntactMajority);
  }
}
