package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.VersionedMessage;
import io.revmirror.protocol.WireVersion;
import java.util.zip.CRC32C;

/**
 * An encoded snapshot manifest, and whether the answering node is the leader.
 *
 * @param omittedBytes the size of the attachment if the manifest lacks it, and otherwise 0. {@link
 *     AttachmentRequest} fetches it.
 * @param omittedChecksum the result of {@link #computeChecksum} for that attachment
 * @param remainingBytes the bytes of the manifest after this part, which {@link
 *     ManifestRequest#offset} fetches
 * @param revision that of the snapshot, if {@code remainingBytes} is positive
 */
public record ManifestReply(
    byte[] bytes,
    boolean isLeader,
    int omittedBytes,
    int omittedChecksum,
    int remainingBytes,
    long revision)
    implements VersionedMessage {
  /** Creates a reply that omits nothing. */
  public ManifestReply(byte[] bytes, boolean isLeader) {
    this(bytes, isLeader, 0, 0, 0, 0);
  }

  public static ManifestReply readFrom(ByteReader reader, WireVersion version) {
    boolean hasParts = version.isAtLeast(WireVersion.V0_7_0);
    return new ManifestReply(
        reader.readBytes(),
        reader.readBoolean(),
        reader.readVarInt(),
        reader.readInt(),
        hasParts ? reader.readVarInt() : 0,
        hasParts ? reader.readVarLong() : 0);
  }

  public static int computeChecksum(byte[] attachment) {
    CRC32C checksum = new CRC32C();
    checksum.update(attachment);
    return (int) checksum.getValue();
  }

  @Override
  public void writeTo(ByteWriter writer, WireVersion version) {
    writer.writeBytes(bytes).writeBoolean(isLeader);
    writer.writeVarInt(omittedBytes).writeInt(omittedChecksum);
    if (version.isAtLeast(WireVersion.V0_7_0)) {
      writer.writeVarInt(remainingBytes).writeVarLong(revision);
    }
  }
}
