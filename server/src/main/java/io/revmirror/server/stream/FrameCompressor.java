package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import java.util.LinkedHashMap;
import java.util.List;

/** Compresses each batch once for all subscribers of one loop. Confined to that loop. */
final class FrameCompressor {
  /** A smaller batch fits one packet anyway. */
  private static final int MIN_COMPRESSED_BYTES = 1 << 10;

  private static final int MAX_CACHED_BYTES = 2 << 20;

  private final LinkedHashMap<ChangeBatch, Message> framesByBatch = new LinkedHashMap<>();
  private long cachedBytes;

  Message getFrame(ChangeBatch batch) {
    int batchBytes = batch.getBytes().length;
    if (batchBytes < MIN_COMPRESSED_BYTES || !CompressedBatchFrame.canHold(List.of(batch))) {
      return new BatchFrame(batch);
    }
    Message frame = framesByBatch.get(batch);
    if (frame == null) {
      while (cachedBytes > MAX_CACHED_BYTES) {
        cachedBytes -= framesByBatch.pollFirstEntry().getKey().getBytes().length;
      }
      frame = CompressedBatchFrame.compressBatches(List.of(batch));
      framesByBatch.put(batch, frame);
      cachedBytes += batchBytes;
    }
    return frame;
  }
}
