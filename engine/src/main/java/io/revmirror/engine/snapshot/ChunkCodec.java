package io.revmirror.engine.snapshot;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.store.ChunkImporter;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a chunk: one zstd frame of rows or of index entries. All numbers are varints.
 *
 * <pre>
 * row    = keyLength valueLength version age modRevision key value
 * member = 0 indexKeyLength indexKey rowRank     the first member with this index key
 *        | rowRankDelta                          a further one; the delta is positive
 * </pre>
 */
final class ChunkCodec {
  private static final int COMPRESSION_LEVEL = 1;
  private static final int ZSTD_BLOCK_BYTES = 128 << 10;
  private static final int NEW_INDEX_KEY = 0;

  private ChunkCodec() {}

  static void writeRow(RowSlice row, ByteWriter writer) {
    writer.writeVarInt(row.keyLength()).writeVarInt(row.valueLength());
    writeRevisions(row, writer);
    writer.writeRaw(row.buffer(), row.keyOffset(), row.keyLength());
    writer.writeRaw(row.buffer(), row.valueOffset(), row.valueLength());
  }

  static void writeRevisions(RowSlice row, ByteWriter writer) {
    writer.writeVarLong(row.version()).writeVarLong(row.modRevision() - row.createRevision());
    writer.writeVarLong(row.modRevision());
  }

  /** Reads a row from {@code reader}, which must read {@code buffer}. */
  static RowSlice readRow(ByteReader reader, byte[] buffer) {
    int keyLength = reader.readVarInt();
    int valueLength = reader.readVarInt();
    long version = reader.readVarLong();
    long age = reader.readVarLong();
    long modRevision = reader.readVarLong();
    int keyOffset = reader.skipBytes(keyLength);
    int valueOffset = reader.skipBytes(valueLength);
    return new RowSlice(
        buffer,
        keyOffset,
        keyLength,
        valueOffset,
        valueLength,
        modRevision - age,
        modRevision,
        version);
  }

  /** Imports rows from {@code reader}, which must read {@code buffer}. */
  static void readRows(
      ByteReader reader,
      byte[] buffer,
      int firstRank,
      int rowCount,
      ChunkImporter importer,
      ProcessorYielder yielder) {
    for (int index = 0; index < rowCount; index++) {
      importer.addRow(readRow(reader, buffer), firstRank + index);
      yielder.countEntry();
    }
  }

  /** Writes members given as index key and row rank. */
  static final class MemberWriter implements ObjIntConsumer<byte[]> {
    private final ByteWriter writer;
    private byte @Nullable [] previousKey;
    private int previousRank;

    MemberWriter(ByteWriter writer) {
      this.writer = writer;
    }

    @Override
    public void accept(byte[] indexKey, int rowRank) {
      if (Arrays.equals(indexKey, previousKey)) {
        writer.writeVarInt(rowRank - previousRank);
      } else {
        writer.writeVarInt(NEW_INDEX_KEY).writeBytes(indexKey).writeVarInt(rowRank);
      }
      previousKey = indexKey;
      previousRank = rowRank;
    }
  }

  /** Adds {@code baseRank} to each rank. */
  static void readMembers(
      ByteReader reader,
      int memberCount,
      long baseRank,
      ChunkImporter importer,
      ProcessorYielder yielder) {
    byte[] indexKey = null;
    long rowRank = 0;
    for (int count = 0; count < memberCount; count++) {
      int rankDelta = reader.readVarInt();
      if (rankDelta == NEW_INDEX_KEY) {
        indexKey = readAscendingKey(reader, indexKey);
        rowRank = baseRank + reader.readVarInt();
      } else if (indexKey == null) {
        throw new MalformedDataException("the first member of a chunk has no index key");
      }
      rowRank += rankDelta;
      importer.addMember(indexKey, rowRank);
      yielder.countEntry();
    }
  }

  /** Reusable buffers for encoding one chunk at a time. */
  static final class Compressor {
    private final ByteWriter raw = new ByteWriter();
    private byte[] compressed = new byte[0];

    /** Returns the empty writer that takes the entries of the next chunk. */
    ByteWriter beginChunk() {
      raw.truncateTo(0);
      return raw;
    }

    byte[] compressChunk(ProcessorYielder yielder) {
      int maxBytes = Math.toIntExact(Zstd.compressBound(raw.getSize()));
      if (compressed.length < maxBytes) {
        compressed = new byte[maxBytes];
      }
      int compressedBytes = 0;
      try (Arena arena = Arena.ofConfined();
          ZstdCompressCtx context = new ZstdCompressCtx()) {
        context.setLevel(COMPRESSION_LEVEL).setPledgedSrcSize(raw.getSize());
        // The application may select a version of zstd-jni that streams only direct buffers.
        ByteBuffer source = arena.allocate(ZSTD_BLOCK_BYTES).asByteBuffer().limit(0);
        ByteBuffer target = arena.allocate(Zstd.compressBound(ZSTD_BLOCK_BYTES)).asByteBuffer();
        int rawOffset = 0;
        for (boolean isComplete = false; !isComplete; ) {
          int length = Math.min(source.compact().remaining(), raw.getSize() - rawOffset);
          source.put(raw.getBuffer(), rawOffset, length).flip();
          rawOffset += length;
          boolean isLast = rawOffset == raw.getSize();
          isComplete =
              context.compressDirectByteBufferStream(
                      target.clear(), source, isLast ? EndDirective.END : EndDirective.CONTINUE)
                  && isLast;
          target.get(0, compressed, compressedBytes, target.position());
          compressedBytes += target.position();
          yielder.yieldProcessor();
        }
      }
      return Arrays.copyOf(compressed, compressedBytes);
    }
  }

  static void decompressChunk(byte[] chunk, int length, byte[] target, int rawBytes) {
    long size;
    try {
      size = Zstd.decompressByteArray(target, 0, rawBytes, chunk, 0, length);
    } catch (ZstdException e) {
      throw new MalformedDataException("cannot decompress a chunk: " + e.getMessage(), e);
    }
    if (size != rawBytes) {
      throw new MalformedDataException("a chunk holds " + size + " bytes, expected " + rawBytes);
    }
  }

  private static byte[] readAscendingKey(ByteReader reader, byte @Nullable [] previousKey) {
    byte[] key = reader.readBytes();
    if (previousKey != null && Keys.ORDER.compare(previousKey, key) >= 0) {
      throw new MalformedDataException(
          "index key " + Keys.toDisplayString(key) + " is not above its predecessor");
    }
    return key;
  }
}
