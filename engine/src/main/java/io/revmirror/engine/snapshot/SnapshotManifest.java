package io.revmirror.engine.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.IndexCatalog;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * Identifies a snapshot and lists its chunks.
 *
 * @param digest the digest of the rows and index entries, which a load verifies
 * @param chunks row chunks in key order, then each index's chunks in position order
 * @param attachment state of the store nodes, opaque to the engine
 */
public record SnapshotManifest(
    UUID clusterId,
    long revision,
    long historyHash,
    long digest,
    IndexCatalog catalog,
    List<ChunkDescriptor> chunks,
    byte[] attachment) {
  private static final int FORMAT_VERSION = 1;

  public SnapshotManifest {
    chunks = List.copyOf(chunks);
  }

  /**
   * Decodes the result of {@link #encode()}.
   *
   * @throws MalformedDataException if {@code bytes} is damaged or has an unknown format version
   */
  public static SnapshotManifest decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "snapshot manifest has format version " + version + ", expected " + FORMAT_VERSION);
    }
    int checksum = reader.readInt();
    if (checksum != computeChecksum(bytes, reader.getPosition(), bytes.length)) {
      throw new MalformedDataException("snapshot manifest does not match its checksum");
    }
    SnapshotManifest manifest =
        new SnapshotManifest(
            reader.readUuid(),
            reader.readLong(),
            reader.readLong(),
            reader.readLong(),
            IndexCatalog.readTreesFrom(reader),
            reader.readList(ChunkDescriptor::readFrom),
            reader.readBytes());
    reader.requireEnd();
    return manifest;
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION).writeInt(0);
    int bodyOffset = writer.getSize();
    writer.writeUuid(clusterId).writeLong(revision).writeLong(historyHash).writeLong(digest);
    catalog.writeTreesTo(writer);
    writer.writeList(chunks, ChunkDescriptor::writeTo).writeBytes(attachment);
    int checksum = computeChecksum(writer.getBuffer(), bodyOffset, writer.getSize());
    writer.setInt(bodyOffset - Integer.BYTES, checksum);
    return writer.toByteArray();
  }

  public int getChunkCount() {
    return chunks.size();
  }

  /** Returns the total size of the chunks as stored and transferred. */
  public long getCompressedBytes() {
    return chunks.stream().mapToLong(ChunkDescriptor::compressedBytes).sum();
  }

  /** Returns this manifest with another attachment. The chunks stay valid. */
  public SnapshotManifest withAttachment(byte[] newAttachment) {
    return new SnapshotManifest(
        clusterId, revision, historyHash, digest, catalog, chunks, newAttachment);
  }

  public SnapshotManifest withClusterId(UUID newClusterId) {
    return new SnapshotManifest(
        newClusterId, revision, historyHash, digest, catalog, chunks, attachment);
  }

  private static int computeChecksum(byte[] bytes, int from, int toExclusive) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, from, toExclusive - from);
    return (int) checksum.getValue();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SnapshotManifest manifest && Arrays.equals(encode(), manifest.encode());
  }

  @Override
  public int hashCode() {
    return Long.hashCode(historyHash);
  }

  @Override
  public String toString() {
    return "snapshot of revision " + revision + " in " + chunks.size() + " chunks";
  }
}
