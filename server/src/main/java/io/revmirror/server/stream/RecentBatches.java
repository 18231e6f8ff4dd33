package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The newest batches, bounded by bytes. One thread writes; any thread reads without a lock. */
final class RecentBatches {
  private static final int OVERHEAD_BYTES = 128;

  private final ConcurrentNavigableMap<Long, ChangeBatch> batchesByRevision =
      new ConcurrentSkipListMap<>();
  private final long maxBytes;
  private long sizeBytes;

  RecentBatches(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Adds {@code batch}, which stays until the next one even if it exceeds the bound. */
  void addBatch(ChangeBatch batch) {
    while (sizeBytes > 0 && sizeBytes + getChargedBytes(batch) > maxBytes) {
      sizeBytes -= getChargedBytes(batchesByRevision.pollFirstEntry().getValue());
    }
    sizeBytes += getChargedBytes(batch);
    batchesByRevision.put(batch.getRevision(), batch);
  }

  void clear() {
    batchesByRevision.clear();
    sizeBytes = 0;
  }

  /** Returns the batch that holds the revision after {@code revision}, if it is in memory. */
  @Nullable ChangeBatch findBatchAfter(long revision) {
    Map.Entry<Long, ChangeBatch> entry = batchesByRevision.higherEntry(revision);
    return entry != null && entry.getValue().getBaseRevision() <= revision
        ? entry.getValue()
        : null;
  }

  private static int getChargedBytes(ChangeBatch batch) {
    return batch.getBytes().length + OVERHEAD_BYTES;
  }
}
