package io.revmirror.engine.reclaim;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.LongQueue;
import java.util.function.LongUnaryOperator;

/** A FIFO queue of retired blocks. The kind is kept in the low bits of the aligned address. */
final class GarbageQueue {
  private static final GarbageKind[] KINDS = GarbageKind.values();
  private static final long KIND_MASK = 7;

  private static final int PREFETCH_GROUP_SIZE = 32;

  private final LongQueue entries;
  private int prefetchedCount;
  private long totalBytes;

  GarbageQueue(BlockAllocator allocator) {
    entries = new LongQueue(allocator);
  }

  @SuppressWarnings("EnumOrdinal")
  void addLast(GarbageKind kind, long block) {
    entries.addLast(block | kind.ordinal());
    totalBytes += BlockAllocator.getBlockBytes(block);
  }

  /** Passes the oldest block of a non-empty queue to {@code consumer}. */
  void moveFirstTo(GarbageConsumer consumer) {
    // A block that a history or a pin has retained is no longer cached, so the misses overlap.
    if (prefetchedCount == 0) {
      prefetchedCount =
          entries.visitFirstValues(
              PREFETCH_GROUP_SIZE, value -> BlockAllocator.prefetchHeader(value & ~KIND_MASK));
    }
    prefetchedCount--;
    long entry = entries.removeFirst();
    long block = entry & ~KIND_MASK;
    totalBytes -= BlockAllocator.getBlockBytes(block);
    consumer.acceptGarbage(KINDS[(int) (entry & KIND_MASK)], block);
  }

  /** See {@link LongQueue#relocateNext}. {@code relocateBlock} must not free its argument. */
  boolean relocateNext(LongUnaryOperator relocateBlock) {
    return entries.relocateNext(
        entry -> {
          long block = entry & ~KIND_MASK;
          long copy = relocateBlock.applyAsLong(block);
          if (copy != block) {
            totalBytes += BlockAllocator.getBlockBytes(copy) - BlockAllocator.getBlockBytes(block);
          }
          return copy | (entry & KIND_MASK);
        });
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  long getTotalBytes() {
    return totalBytes;
  }
}
