package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntSupplier;

/** Compresses each batch once for all subscribers of one loop. Confined to that loop. */
final class FrameCompressor {
  /**
   * Compression delays a commit, so a batch is sent raw while all its copies are smaller than this.
   */
  private static final int MIN_COMPRESSED_TOTAL_BYTES = 24 << 10;

  private static final int MAX_CACHED_BYTES = 2 << 20;

  private final LinkedHashMap<ChangeBatch, Message> framesByBatch = new LinkedHashMap<>();
  private final IntSupplier subscriberCount;
  private long cachedBytes;

  FrameCompressor(IntSupplier subscriberCount) {
    this.subscriberCount = subscriberCount;
  }

  Message getFrame(ChangeBatch batch) {
    return (long) batch.getBytes().length * subscriberCount.getAsInt() < MIN_COMPRESSED_TOTAL_BYTES
        ? new BatchFrame(batch)
        : getCompressedFrame(batch);
  }

  /** Returns a raw frame only if {@code batch} is too large for a compressed one. */
  Message getCompressedFrame(ChangeBatch batch) {
    if (!CompressedBatchFrame.canHold(List.of(batch))) {
      return new BatchFrame(batch);
    }
    Message frame = framesByBatch.get(batch);
    if (frame == null) {
      while (cachedBytes > MAX_CACHED_BYTES) {
        cachedBytes -= framesByBatch.pollFirstEntry().getKey().getBytes().length;
      }
      frame = CompressedBatchFrame.compressBatches(List.of(batch));
      framesByBatch.put(batch, frame);
      cachedBytes += batch.getBytes().length;
    }
    return frame;
  }
}
