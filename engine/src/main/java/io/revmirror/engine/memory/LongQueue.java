package io.revmirror.engine.memory;

import static io.revmirror.engine.memory.NativeMemory.NULL;
import static io.revmirror.engine.memory.NativeMemory.getLong;
import static io.revmirror.engine.memory.NativeMemory.putLong;

/** A single-threaded FIFO queue in linked off-heap blocks. An empty queue holds no memory. */
public final class LongQueue {
  /** A block holds values up to this offset, and there the address of the next block. */
  private static final int LINK_OFFSET = 62 * Long.BYTES;

  private final BlockAllocator allocator;
  private long headBlock = NULL;
  private long tailBlock = NULL;
  private int headOffset;
  private int tailOffset;

  public LongQueue(BlockAllocator allocator) {
    this.allocator = allocator;
  }

  public boolean isEmpty() {
    return headBlock == NULL;
  }

  public void addLast(long value) {
    if (isEmpty() || tailOffset == LINK_OFFSET) {
      appendBlock();
    }
    putLong(tailBlock + tailOffset, value);
    tailOffset += Long.BYTES;
  }

  /** Returns the oldest value of a non-empty queue. */
  public long getFirst() {
    return getLong(headBlock + headOffset);
  }

  /** Removes and returns the oldest value of a non-empty queue. */
  public long removeFirst() {
    long value = getFirst();
    headOffset += Long.BYTES;
    boolean isLastBlock = headBlock == tailBlock;
    if (headOffset == (isLastBlock ? tailOffset : LINK_OFFSET)) {
      long nextBlock = isLastBlock ? NULL : getLong(headBlock + LINK_OFFSET);
      allocator.freeBlock(headBlock);
      headBlock = nextBlock;
      headOffset = 0;
    }
    return value;
  }

  private void appendBlock() {
    long block = allocator.allocateBlock(LINK_OFFSET + Long.BYTES);
    if (isEmpty()) {
      headBlock = block;
    } else {
      putLong(tailBlock + LINK_OFFSET, block);
    }
    tailBlock = block;
    tailOffset = 0;
  }
}
