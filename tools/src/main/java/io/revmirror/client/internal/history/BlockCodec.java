package io.revmirror.client.internal.history;

import com.github.luben.zstd.Zstd;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The content of a segment file. A checksum covers the rest of its block.
 *
 * <pre>
 * segment = block*
 * block   = checksum:i32 compressedBytes:i32 rawBytes:i32 zstd(batch:bytes*)
 * </pre>
 *
 * <p>An empty batch marks the time of the next one as unverified.
 */
final class BlockCodec {
  private static final int HEADER_BYTES = 12;
  private static final int COMPRESSION_LEVEL = 1;

  private BlockCodec() {}

  static byte[] encodeBlock(ByteWriter batches) {
    byte[] compressed = Zstd.compress(batches.toByteArray(), COMPRESSION_LEVEL);
    ByteWriter block = new ByteWriter(HEADER_BYTES + compressed.length).writeInt(0);
    block.writeInt(compressed.length).writeInt(batches.getSize()).writeRaw(compressed);
    block.setInt(0, computeChecksum(block.getBuffer(), compressed));
    return block.toByteArray();
  }

  static void writeBatch(ByteWriter batches, ChangeBatch batch, boolean isTimeVerified) {
    if (!isTimeVerified) {
      batches.writeBytes(new byte[0]);
    }
    batches.writeBytes(batch.getBytes());
  }

  /**
   * Passes each batch to {@code action}, with its verified time or 0. A damaged or unreadable block
   * after {@code requiredRevision} ends the reading without a failure.
   */
  static void readBatches(
      Disk disk,
      Path directory,
      Segment segment,
      long requiredRevision,
      ObjLongConsumer<ChangeBatch> action)
      throws IOException {
    try (SegmentReader reader = new SegmentReader(disk, directory, segment, requiredRevision)) {
      for (ChangeBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        action.accept(
            batch, reader.isTimeVerified ? OriginSection.readTimeMillis(batch).orElse(0) : 0);
      }
    }
  }

  private static void requireRevision(long actual, long expected) {
    if (actual != expected) {
      throw new MalformedDataException("found revision " + actual + ", expected " + expected);
    }
  }

  private static int computeChecksum(byte[] header, byte[] compressed) {
    CRC32C checksum = new CRC32C();
    checksum.update(header, Integer.BYTES, HEADER_BYTES - Integer.BYTES);
    checksum.update(compressed);
    return (int) checksum.getValue();
  }

  /** Reads the batches of one segment, and holds one block at a time. */
  static final class SegmentReader implements Closeable {
    private final Disk disk;
    private final Path path;
    private final Segment segment;
    private final long requiredRevision;
    private @Nullable BlockReader blocks;
    private ByteReader block = new ByteReader(new byte[0]);
    private long revision;
    private boolean isTimeVerified;

    SegmentReader(Disk disk, Path directory, Segment segment, long requiredRevision) {
      this.disk = disk;
      this.path = directory.resolve(segment.getFileName());
      this.segment = segment;
      this.requiredRevision = requiredRevision;
      revision = segment.baseRevision();
    }

    /** Returns null at the end, or at a damaged or unreadable block after the required revision. */
    @Nullable ChangeBatch readBatch() throws IOException {
      try {
        return segment.fileBytes() > 0 && hasNextBatch() ? decodeBatch() : null;
      } catch (NoSuchFileException _) {
        throw Catalog.createDamageFailure(path, "it is missing");
      } catch (MalformedDataException | EOFException e) {
        if (revision < requiredRevision) {
          throw Catalog.createDamageFailure(path, e.getMessage());
        }
      } catch (IOException e) {
        if (revision < requiredRevision) {
          throw e;
        }
      }
      return null;
    }

    @Override
    public void close() throws IOException {
      if (blocks != null) {
        blocks.file.close();
      }
    }

    private boolean hasNextBatch() throws IOException {
      if (blocks == null) {
        blocks = new BlockReader(disk.openForReading(path), segment.fileBytes());
      }
      while (!block.hasRemaining()) {
        if (blocks.offset >= segment.fileBytes()) {
          requireRevision(revision, segment.lastRevision());
          return false;
        }
        block = blocks.readBlock();
      }
      return true;
    }

    private ChangeBatch decodeBatch() {
      byte[] bytes = block.readBytes();
      isTimeVerified = bytes.length > 0;
      ChangeBatch batch = ChangeBatch.decode(isTimeVerified ? bytes : block.readBytes());
      requireRevision(batch.getBaseRevision(), revision);
      if (batch.getRevision() == segment.lastRevision()
          && batch.getHistoryHash() != segment.historyHash()) {
        throw Catalog.createDamageFailure(path, "it belongs to another history");
      }
      revision = batch.getRevision();
      return batch;
    }
  }

  private static final class BlockReader {
    private final DiskFile file;
    private final long fileBytes;
    private byte[] buffer = new byte[0];
    private long offset;

    BlockReader(DiskFile file, long fileBytes) {
      this.file = file;
      this.fileBytes = fileBytes;
    }

    /** The result is valid until the next call. */
    ByteReader readBlock() throws IOException {
      byte[] header = file.read(offset, HEADER_BYTES);
      ByteReader fields = new ByteReader(header);
      int checksum = fields.readInt();
      int compressedBytes = fields.readInt();
      int rawBytes = fields.readInt();
      if (compressedBytes < 0 || offset + HEADER_BYTES + compressedBytes > fileBytes) {
        throw new MalformedDataException(
            "the block at offset " + offset + " has an invalid length");
      }
      byte[] compressed = file.read(offset + HEADER_BYTES, compressedBytes);
      if (checksum != computeChecksum(header, compressed)) {
        throw new MalformedDataException(
            "the block at offset " + offset + " does not match its checksum");
      }
      offset += HEADER_BYTES + compressedBytes;
      if (buffer.length < rawBytes) {
        buffer = new byte[rawBytes];
      }
      Zstd.decompressByteArray(buffer, 0, rawBytes, compressed, 0, compressedBytes);
      return new ByteReader(buffer, 0, rawBytes);
    }
  }
}
