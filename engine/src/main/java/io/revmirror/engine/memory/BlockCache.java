package io.revmirror.engine.memory;

import static io.revmirror.engine.memory.NativeMemory.CACHE_LINE_BYTES;
import static io.revmirror.engine.memory.NativeMemory.NULL;

import java.util.Arrays;

/**
 * Recently freed small blocks, in one stack for each exact size. Path copying frees and allocates
 * the same sizes at a high rate, and reusing a block from here touches none of its neighbors.
 *
 * <p>A block has usually left the processor's cache when it is reused. So the stacks are arrays and
 * not lists linked through the blocks, which lets the misses of several blocks overlap.
 */
final class BlockCache {
  static final int SIZE_LIMIT_BYTES = 2048;

  private static final int SIZE_CLASS_COUNT = SIZE_LIMIT_BYTES / Long.BYTES;
  private static final int PREFETCH_GROUP_SIZE = 8;
  private static final int FOUR_LINES_BYTES = 4 * CACHE_LINE_BYTES;

  private final long[][] stacks = new long[SIZE_CLASS_COUNT][0];
  private final int[] blockCounts = new int[SIZE_CLASS_COUNT];
  private int evictedSizeClass;
  private long totalBytes;

  void addBlock(long block, int sizeBytes) {
    int sizeClass = sizeBytes / Long.BYTES;
    int index = blockCounts[sizeClass];
    if (index == stacks[sizeClass].length) {
      stacks[sizeClass] = Arrays.copyOf(stacks[sizeClass], 2 * index + PREFETCH_GROUP_SIZE);
    }
    stacks[sizeClass][index] = block;
    blockCounts[sizeClass]++;
    totalBytes += sizeBytes;
  }

  /** Returns a block of exactly {@code sizeBytes}, or NULL. */
  long takeBlock(int sizeBytes) {
    int sizeClass = sizeBytes / Long.BYTES;
    if (sizeClass >= SIZE_CLASS_COUNT || blockCounts[sizeClass] == 0) {
      return NULL;
    }
    long[] stack = stacks[sizeClass];
    int blockCount = blockCounts[sizeClass]--;
    if (blockCount % PREFETCH_GROUP_SIZE == 0) {
      for (int index = blockCount - PREFETCH_GROUP_SIZE; index < blockCount; index++) {
        prefetchBlock(stack[index], sizeBytes);
      }
    }
    totalBytes -= sizeBytes;
    return stack[blockCount - 1];
  }

  /** Loads overlap their misses better than the stores that fill the block would. */
  private static void prefetchBlock(long block, int sizeBytes) {
    long start = block - BlockAllocator.HEADER_BYTES;
    NativeMemory.prefetchFourAddresses(start, Math.min((sizeBytes - 1) / 3, CACHE_LINE_BYTES));
    if (sizeBytes > FOUR_LINES_BYTES) {
      NativeMemory.prefetchFourLines(
          start + Math.min(sizeBytes - FOUR_LINES_BYTES, FOUR_LINES_BYTES));
    }
  }

  /** Takes a block from a non-empty cache, emptying one size after another. */
  long evictBlock() {
    while (blockCounts[evictedSizeClass] == 0) {
      evictedSizeClass = (evictedSizeClass + 1) % SIZE_CLASS_COUNT;
    }
    return takeBlock(evictedSizeClass * Long.BYTES);
  }

  long getTotalBytes() {
    return totalBytes;
  }
}
