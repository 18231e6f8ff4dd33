package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest batches, bounded by bytes. One thread writes; any thread reads without a lock.
 *
 * <p>Subscribers that keep up share the last few as objects. The others get copies from a {@link
 * BatchRing}, so that no batch lives long enough for the garbage collector to promote it.
 */
final class RecentBatches {
  private static final int OVERHEAD_BYTES = 128;
  private static final int RING_BYTES_PER_SHARED_BYTE = 16;

  private final ConcurrentNavigableMap<Long, ChangeBatch> batchesByRevision =
      new ConcurrentSkipListMap<>();
  private final BatchRing ring;
  private final long maxSharedBytes;
  private long sharedBytes;

  RecentBatches(long maxBytes) {
    int ringBytes = Math.toIntExact(maxBytes);
    ring = new BatchRing(ringBytes, Math.ceilDiv(ringBytes, OVERHEAD_BYTES));
    maxSharedBytes = maxBytes / RING_BYTES_PER_SHARED_BYTE;
  }

  /** Adds {@code batch}, which stays until the next one even if it exceeds the bound. */
  void addBatch(ChangeBatch batch) {
    ring.addBatch(batch);
    batchesByRevision.put(batch.getRevision(), batch);
    while (sharedBytes > 0 && sharedBytes + getChargedBytes(batch) > maxSharedBytes) {
      sharedBytes -= getChargedBytes(batchesByRevision.pollFirstEntry().getValue());
    }
    sharedBytes += getChargedBytes(batch);
  }

  /** Thread-safe. Returns the size of the newest batches whose objects all readers share. */
  long getMaxSharedBytes() {
    return maxSharedBytes;
  }

  void clear() {
    batchesByRevision.clear();
    sharedBytes = 0;
    ring.clear();
  }

  /** Returns the batch that holds the revision after {@code revision}, if it is in memory. */
  @Nullable ChangeBatch findBatchAfter(long revision) {
    Map.Entry<Long, ChangeBatch> entry = batchesByRevision.higherEntry(revision);
    if (entry == null) {
      return null;
    }
    ChangeBatch batch = entry.getValue();
    return batch.getBaseRevision() <= revision ? batch : ring.findBatchAfter(revision);
  }

  private static int getChargedBytes(ChangeBatch batch) {
    return batch.getBytes().length + OVERHEAD_BYTES;
  }
}
