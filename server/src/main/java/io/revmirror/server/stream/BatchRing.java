package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of the newest batches in a ring buffer that is allocated once.
 *
 * <p>One thread writes, and never waits for a reader. As in a sequence lock, it raises {@code
 * firstIndex} before it overwrites a batch, and a reader checks that field after it has copied one.
 */
final class BatchRing {
  private final byte[] buffer;

  // One slot for each batch.
  private final long[] revisions;
  private final int[] offsets;
  private final int[] lengths;

  private int nextOffset;
  private int usedBytes;
  private volatile long firstIndex;
  private volatile long endIndex;

  BatchRing(int capacityBytes, int maxBatchCount) {
    buffer = new byte[capacityBytes];
    revisions = new long[maxBatchCount];
    offsets = new int[maxBatchCount];
    lengths = new int[maxBatchCount];
  }

  /** Adds the batch with the highest revision. One that exceeds the capacity empties the ring. */
  void addBatch(ChangeBatch batch) {
    byte[] bytes = batch.getBytes();
    if (bytes.length > buffer.length) {
      clear();
      return;
    }
    long index = endIndex;
    long retainedIndex = firstIndex;
    while (index - retainedIndex == revisions.length || bytes.length > buffer.length - usedBytes) {
      usedBytes -= lengths[getSlot(retainedIndex++)];
    }
    firstIndex = retainedIndex;
    VarHandle.storeStoreFence();

    int slot = getSlot(index);
    revisions[slot] = batch.getRevision();
    offsets[slot] = nextOffset;
    lengths[slot] = bytes.length;
    int headLength = Math.min(bytes.length, buffer.length - nextOffset);
    System.arraycopy(bytes, 0, buffer, nextOffset, headLength);
    System.arraycopy(bytes, headLength, buffer, 0, bytes.length - headLength);
    nextOffset = (nextOffset + bytes.length) % buffer.length;
    usedBytes += bytes.length;
    endIndex = index + 1;
  }

  void clear() {
    firstIndex = endIndex;
    usedBytes = 0;
  }

  /** Returns a copy of the batch that holds the revision after {@code revision}, or null. */
  @Nullable ChangeBatch findBatchAfter(long revision) {
    long searchEndIndex = endIndex;
    long index = findIndexAfter(revision, searchEndIndex);
    if (index >= searchEndIndex) {
      return null;
    }
    int offset = offsets[getSlot(index)];
    byte[] bytes = new byte[lengths[getSlot(index)]];
    int headLength = Math.min(bytes.length, buffer.length - offset);
    System.arraycopy(buffer, offset, bytes, 0, headLength);
    System.arraycopy(buffer, 0, bytes, headLength, bytes.length - headLength);
    VarHandle.acquireFence();
    if (index < firstIndex) {
      return null;
    }
    ChangeBatch batch = ChangeBatch.decode(bytes);
    return batch.getBaseRevision() <= revision && revision < batch.getRevision() ? batch : null;
  }

  private long findIndexAfter(long revision, long searchEndIndex) {
    long low = firstIndex;
    long high = searchEndIndex;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (revisions[getSlot(middle)] <= revision) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int getSlot(long index) {
    return (int) (index % revisions.length);
  }
}
