package io.revmirror.protocol.stream;

import com.github.luben.zstd.ZstdException;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * Consecutive batches for a subscriber that asked for compression.
 *
 * @param rawBytes the size of the encoded list of {@code batches}
 * @param compressedBytes that list as one zstd frame
 */
public record CompressedBatchFrame(List<ChangeBatch> batches, int rawBytes, byte[] compressedBytes)
    implements Message {

  private static final int MAX_VARINT_BYTES = 5;

  /** Bounds what a small frame can make its receiver allocate. */
  private static final int MAX_RAW_BYTES = 3 << 20;

  /** Returns whether {@code batches} are within the size limit of one frame. */
  public static boolean canHold(List<ChangeBatch> batches) {
    long sizeBytes = MAX_VARINT_BYTES;
    for (ChangeBatch batch : batches) {
      sizeBytes += MAX_VARINT_BYTES + batch.getBytes().length;
    }
    return sizeBytes <= MAX_RAW_BYTES;
  }

  public static CompressedBatchFrame compressBatches(List<ChangeBatch> batches) {
    ByteWriter writer = new ByteWriter().writeVarInt(batches.size());
    batches.forEach(batch -> writer.writeBytes(batch.getBytes()));
    return new CompressedBatchFrame(
        batches,
        writer.getSize(),
        ZstdContexts.getForCurrentThread().compressor().compress(writer.toByteArray()));
  }

  public static CompressedBatchFrame readFrom(ByteReader reader) {
    int rawBytes = reader.readVarInt();
    if (rawBytes > MAX_RAW_BYTES) {
      throw new MalformedDataException(
          "batches of " + rawBytes + " bytes exceed the limit of " + MAX_RAW_BYTES);
    }
    byte[] compressed = reader.readRaw(reader.getRemaining());
    try {
      ByteReader content =
          new ByteReader(
              ZstdContexts.getForCurrentThread().decompressor().decompress(compressed, rawBytes));
      List<ChangeBatch> batches = content.readList(item -> ChangeBatch.decode(item.readBytes()));
      content.requireEnd();
      return new CompressedBatchFrame(batches, rawBytes, compressed);
    } catch (ZstdException e) {
      throw new MalformedDataException("cannot decompress batches: " + e.getMessage(), e);
    }
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(rawBytes).writeRaw(compressedBytes);
  }
}
