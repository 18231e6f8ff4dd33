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
 * @param chunks row chunks in key order, then each index's chunks in position order, then the local
 *     copies
 * @param attachment state of the store nodes, opaque to the engine
 * @param keyspaceTable empty unless a store node wrote the snapshot
 */
public record SnapshotManifest(
    UUID clusterId,
    long revision,
    long historyHash,
    long digest,
    IndexCatalog catalog,
    List<ChunkDescriptor> chunks,
    byte[] attachment,
    KeyspaceTable keyspaceTable) {
  private static final int FORMAT_VERSION = 1;
  private static final int FORMAT_VERSION_WITH_KEYSPACES = 2;

  public SnapshotManifest {
    chunks = List.copyOf(chunks);
    int idCount = keyspaceTable.chunkIds().size();
    if (!keyspaceTable.equals(KeyspaceTable.EMPTY)
        && (idCount != chunks.size() || keyspaceTable.localCopyCount() > idCount)) {
      throw new MalformedDataException(
          "a manifest has %d chunks, %d chunk ids and %d local copies"
              .formatted(chunks.size(), idCount, keyspaceTable.localCopyCount()));
    }
  }

  /** Creates a manifest without keyspaces. */
  public SnapshotManifest(
      UUID clusterId,
      long revision,
      long historyHash,
      long digest,
      IndexCatalog catalog,
      List<ChunkDescriptor> chunks,
      byte[] attachment) {
    this(
        clusterId, revision, historyHash, digest, catalog, chunks, attachment, KeyspaceTable.EMPTY);
  }

  /**
   * Decodes the result of {@link #encode()}.
   *
   * @throws MalformedDataException if {@code bytes} is damaged or has an unknown format version
   */
  public static SnapshotManifest decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int version = reader.readByte();
    if (version != FORMAT_VERSION && version != FORMAT_VERSION_WITH_KEYSPACES) {
      throw new MalformedDataException(
          "snapshot manifest has format version " + version + ", expected 1 or 2");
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
            reader.readBytes(),
            version == FORMAT_VERSION ? KeyspaceTable.EMPTY : KeyspaceTable.readFrom(reader));
    reader.requireEnd();
    try {
      var _ = manifest.catalog.prefixes().getKeyspaces();
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid prefix catalog: " + e.getMessage(), e);
    }
    return manifest;
  }

  public byte[] encode() {
    boolean hasKeyspaces = !keyspaceTable.equals(KeyspaceTable.EMPTY);
    ByteWriter writer = new ByteWriter();
    writer.writeByte(hasKeyspaces ? FORMAT_VERSION_WITH_KEYSPACES : FORMAT_VERSION).writeInt(0);
    int bodyOffset = writer.getSize();
    writer.writeUuid(clusterId).writeLong(revision).writeLong(historyHash).writeLong(digest);
    catalog.writeTreesTo(writer);
    writer.writeList(chunks, ChunkDescriptor::writeTo).writeBytes(attachment);
    if (hasKeyspaces) {
      keyspaceTable.writeTo(writer);
    }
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
        clusterId, revision, historyHash, digest, catalog, chunks, newAttachment, keyspaceTable);
  }

  public SnapshotManifest withClusterId(UUID newClusterId) {
    return new SnapshotManifest(
        newClusterId, revision, historyHash, digest, catalog, chunks, attachment, keyspaceTable);
  }

  /** Returns this manifest, which must not be a selection, in the format that 0.5.0 decodes. */
  public SnapshotManifest withoutKeyspaceTable() {
    return new SnapshotManifest(
        clusterId, revision, historyHash, digest, catalog, withoutLocalCopies().chunks, attachment);
  }

  /** Returns this manifest, which must not be a selection, with only what a full mirror loads. */
  public SnapshotManifest withoutLocalCopies() {
    return new SnapshotManifest(
        clusterId,
        revision,
        historyHash,
        digest,
        catalog,
        chunks.subList(0, chunks.size() - keyspaceTable.localCopyCount()),
        attachment,
        keyspaceTable.withoutLocalCopies());
  }

  /** Returns the id by which nodes and peers know the chunk. Without keyspaces it is the index. */
  public int getChunkId(int chunkIndex) {
    List<Integer> chunkIds = keyspaceTable.chunkIds();
    return chunkIds.isEmpty() ? chunkIndex : chunkIds.get(chunkIndex);
  }

  /** See {@link KeyspaceTable}. */
  boolean isLocalCopy(int chunkIndex) {
    return chunkIndex >= chunks.size() - keyspaceTable.localCopyCount();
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
