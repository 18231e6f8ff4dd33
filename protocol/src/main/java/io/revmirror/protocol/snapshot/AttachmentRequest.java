package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/**
 * Asks the sender of a {@link ManifestReply} for the next part of that manifest's attachment, and
 * renews the hold on its snapshot. Only store nodes may send it. The reply is {@link ChunkReply}.
 *
 * @param offset the number of bytes received so far
 */
public record AttachmentRequest(long snapshotRevision, int offset) implements SnapshotRequest {
  public static AttachmentRequest readFrom(ByteReader reader) {
    return new AttachmentRequest(reader.readVarLong(), reader.readVarInt());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(snapshotRevision).writeVarInt(offset);
  }
}
