package io.revmirror.protocol.stream;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.protocol.Message;

/**
 * A {@link BatchFrame} for a subscriber that asked for compression.
 *
 * @param compressedBytes the bytes of {@code batch} as one zstd frame
 */
public record CompressedBatchFrame(ChangeBatch batch, byte[] compressedBytes) implements Message {
  private static final int COMPRESSION_LEVEL = 1;

  /** Bounds what a small frame can make its receiver allocate. */
  public static final int MAX_BATCH_BYTES = 3 << 20;

  public static CompressedBatchFrame compressBatch(ChangeBatch batch) {
    return new CompressedBatchFrame(batch, Zstd.compress(batch.getBytes(), COMPRESSION_LEVEL));
  }

  public static CompressedBatchFrame readFrom(ByteReader reader) {
    int batchBytes = reader.readVarInt();
    if (batchBytes > MAX_BATCH_BYTES) {
      throw new MalformedDataException(
          "a batch of " + batchBytes + " bytes exceeds the limit of " + MAX_BATCH_BYTES);
    }
    byte[] compressed = reader.readRaw(reader.getRemaining());
    try {
      return new CompressedBatchFrame(
          ChangeBatch.decode(Zstd.decompress(compressed, batchBytes)), compressed);
    } catch (ZstdException e) {
      throw new MalformedDataException("cannot decompress a batch: " + e.getMessage(), e);
    }
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(batch.getBytes().length).writeRaw(compressedBytes);
  }
}
