package io.revmirror.engine.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.codec.Sha256;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.row.RowSlice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * A manifest's description of one chunk.
 *
 * @param space 0 for a chunk of rows, or the id of the index whose members the chunk holds
 * @param entryCount the number of rows or members
 * @param rawBytes the size before compression
 * @param sha256 the hash of the compressed bytes, or in a coded snapshot their checksum
 */
public record ChunkDescriptor(
    int space, int entryCount, int rawBytes, int compressedBytes, byte[] sha256) {
  /** The limit on both {@code rawBytes} and {@code compressedBytes}. */
  public static final int MAX_CHUNK_BYTES = 4 << 20;

  private static final int SHA256_BYTES = 32;

  public ChunkDescriptor {
    if (entryCount < 1
        || entryCount > rawBytes
        || rawBytes > MAX_CHUNK_BYTES
        || compressedBytes > MAX_CHUNK_BYTES) {
      throw new MalformedDataException(
          "invalid chunk: entryCount %d, rawBytes %d, compressedBytes %d, size limit %d"
              .formatted(entryCount, rawBytes, compressedBytes, MAX_CHUNK_BYTES));
    }
  }

  static ChunkDescriptor readFrom(ByteReader reader) {
    return new ChunkDescriptor(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readRaw(SHA256_BYTES));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(space).writeVarInt(entryCount);
    writer.writeVarInt(rawBytes).writeVarInt(compressedBytes).writeRaw(sha256);
  }

  /** Returns whether {@code chunk} has the described size and hash. */
  public boolean matchesChunk(byte[] chunk) {
    return matchesChunk(chunk, chunk.length, false);
  }

  boolean matchesChunk(byte[] chunk, int length, boolean isCoded) {
    return length == compressedBytes && Arrays.equals(sha256, computeHash(chunk, length, isCoded));
  }

  /** No other process supplies a coded chunk, so a padded CRC32C does, at a tenth of the time. */
  static byte[] computeHash(byte[] chunk, int length, boolean isCoded) {
    if (!isCoded) {
      return Sha256.computeHash(chunk, length);
    }
    CRC32C checksum = new CRC32C();
    checksum.update(chunk, 0, length);
    return ByteBuffer.allocate(SHA256_BYTES).putInt((int) checksum.getValue()).array();
  }

  /** Visits the rows of {@code chunk}, which must match this descriptor. An index has none. */
  public void forEachRow(byte[] chunk, Consumer<RowSlice> action) {
    if (space == Keys.ROW_SPACE) {
      byte[] buffer = new byte[rawBytes];
      ChunkCodec.decompressChunk(chunk, chunk.length, buffer, rawBytes);
      ByteReader reader = new ByteReader(buffer);
      for (int index = 0; index < entryCount; index++) {
        action.accept(ChunkCodec.readRow(reader, buffer));
      }
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ChunkDescriptor chunk
        && space == chunk.space
        && entryCount == chunk.entryCount
        && rawBytes == chunk.rawBytes
        && compressedBytes == chunk.compressedBytes
        && Arrays.equals(sha256, chunk.sha256);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(sha256);
  }
}
