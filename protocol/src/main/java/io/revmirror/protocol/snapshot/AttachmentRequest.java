package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.VersionedMessage;
import io.revmirror.protocol.WireVersion;

/**
 * Asks the sender of a {@link ManifestReply} for the next part of that manifest's attachment, and
 * renews the hold on its snapshot. Only store nodes may send it, or admins for leases. The reply is
 * {@link ChunkReply}.
 *
 * @param offset the number of bytes received so far
 * @param includesLeases that of the {@link ManifestRequest}
 */
public record AttachmentRequest(long snapshotRevision, int offset, boolean includesLeases)
    implements SnapshotRequest, VersionedMessage {
  public static AttachmentRequest readFrom(ByteReader reader, WireVersion version) {
    return new AttachmentRequest(
        reader.readVarLong(),
        reader.readVarInt(),
        version.isAtLeast(WireVersion.V0_6_0) && reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer, WireVersion version) {
    writer.writeVarLong(snapshotRevision).writeVarInt(offset);
    if (version.isAtLeast(WireVersion.V0_6_0)) {
      writer.writeBoolean(includesLeases);
    }
  }
}
