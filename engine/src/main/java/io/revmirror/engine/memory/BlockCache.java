package io.revmirror.engine.memory;

import static io.revmirror.engine.memory.NativeMemory.NULL;

/**
 * Recently freed small blocks, in one stack for each exact size. Path copying frees and allocates
 * the same sizes at a high rate, and reusing a block from here touches none of its neighbors.
 */
final class BlockCache {
  static final int SIZE_LIMIT_BYTES = 2048;

  private final long[] stacks = new long[SIZE_LIMIT_BYTES / Long.BYTES];
  private int evictedSizeBytes;
  private long totalBytes;

  void addBlock(long block, int sizeBytes) {
    NativeMemory.putLong(block, stacks[sizeBytes / Long.BYTES]);
    stacks[sizeBytes / Long.BYTES] = block;
    totalBytes += sizeBytes;
  }

  /** Returns a block of exactly {@code sizeBytes}, or NULL. */
  long takeBlock(int sizeBytes) {
    long block = sizeBytes < SIZE_LIMIT_BYTES ? stacks[sizeBytes / Long.BYTES] : NULL;
    if (block != NULL) {
      stacks[sizeBytes / Long.BYTES] = NativeMemory.getLong(block);
      totalBytes -= sizeBytes;
    }
    return block;
  }

  /** Takes a block from a non-empty cache, emptying one size after another. */
  long evictBlock() {
    while (stacks[evictedSizeBytes / Long.BYTES] == NULL) {
      evictedSizeBytes = (evictedSizeBytes + Long.BYTES) % SIZE_LIMIT_BYTES;
    }
    return takeBlock(evictedSizeBytes);
  }

  long getTotalBytes() {
    return totalBytes;
  }
}
