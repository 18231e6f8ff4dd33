package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;

/**
 * The size and position of a node's copy of the store.
 *
 * @param oldestRevision the lowest revision from which a stream can resume
 * @param dataBytes the total length of all keys and values
 * @param memoryBytes off-heap memory obtained from the operating system
 * @param servedSnapshotBytes sent to mirrors, nodes and backups since the node started
 * @param divergentNodeIds the peers whose digest differs from this node's at the same log index
 */
public record ReplicaStatus(
    long revision,
    long oldestRevision,
    long appliedIndex,
    long rowCount,
    long dataBytes,
    long memoryBytes,
    long diskBytes,
    long servedSnapshotBytes,
    List<Integer> divergentNodeIds) {
  public static ReplicaStatus readFrom(ByteReader reader) {
    return new ReplicaStatus(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(ByteReader::readVarInt));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
    writer.writeVarLong(oldestRevision);
    writer.writeVarLong(appliedIndex);
    writer.writeVarLong(rowCount);
    writer.writeVarLong(dataBytes);
    writer.writeVarLong(memoryBytes);
    writer.writeVarLong(diskBytes);
    writer.writeVarLong(servedSnapshotBytes);
    writer.writeList(divergentNodeIds, (element, output) -> output.writeVarInt(element));
  }
}
