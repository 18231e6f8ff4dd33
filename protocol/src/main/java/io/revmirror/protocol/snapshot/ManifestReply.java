package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import java.util.zip.CRC32C;

/**
 * An encoded snapshot manifest, and whether the answering node is the leader.
 *
 * @param omittedBytes the size of the attachment if the manifest lacks it, and otherwise 0. {@link
 *     AttachmentRequest} fetches it.
 * @param omittedChecksum the result of {@link #computeChecksum} for that attachment
 */
public record ManifestReply(byte[] bytes, boolean isLeader, int omittedBytes, int omittedChecksum)
    implements Message {
  /** Creates a reply that omits nothing. */
  public ManifestReply(byte[] bytes, boolean isLeader) {
    this(bytes, isLeader, 0, 0);
  }

  public static ManifestReply readFrom(ByteReader reader) {
    return new ManifestReply(
        reader.readBytes(), reader.readBoolean(), reader.readVarInt(), reader.readInt());
  }

  public static int computeChecksum(byte[] attachment) {
    CRC32C checksum = new CRC32C();
    checksum.update(attachment);
    return (int) checksum.getValue();
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBytes(bytes).writeBoolean(isLeader);
    writer.writeVarInt(omittedBytes).writeInt(omittedChecksum);
  }
}
