package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;

/**
 * Asks a node or a mirror for one chunk. The reply is {@link ChunkReply} or {@link ChunkRedirect}.
 *
 * @param chunkId see {@code SnapshotManifest.getChunkId}
 * @param startTimeMillis when the download began. A node serves the oldest download first.
 * @param allowLeader whether the leader should serve the request because no follower can. Otherwise
 *     it answers {@code PRECONDITION_FAILED}.
 * @param peerPort the port on which the sender serves chunks to other mirrors, or 0
 * @param allowRedirect whether a node may name other mirrors instead of sending the chunk
 */
public record ChunkRequest(
    long snapshotRevision,
    int chunkId,
    long startTimeMillis,
    boolean allowLeader,
    int peerPort,
    boolean allowRedirect)
    implements SnapshotRequest {
  public ChunkRequest {
    if (peerPort > 0xFFFF) {
      throw new MalformedDataException("peerPort " + peerPort + " is not a TCP port");
    }
  }

  public static ChunkRequest readFrom(ByteReader reader) {
    return new ChunkRequest(
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readVarInt(),
        reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(snapshotRevision).writeVarInt(chunkId).writeVarLong(startTimeMillis);
    writer.writeBoolean(allowLeader).writeVarInt(peerPort).writeBoolean(allowRedirect);
  }
}
