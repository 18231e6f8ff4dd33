package io.revmirror.engine.memory;

import static io.revmirror.engine.memory.NativeMemory.NULL;
import static io.revmirror.engine.memory.NativeMemory.getLong;
import static io.revmirror.engine.memory.NativeMemory.putLong;

import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/** A single-threaded FIFO queue in linked off-heap blocks. An empty queue holds no memory. */
public final class LongQueue {
  /** A block holds values up to this offset, and there the address of the next block. */
  private static final int LINK_OFFSET = 62 * Long.BYTES;

  private final BlockAllocator allocator;
  private long headBlock = NULL;
  private long tailBlock = NULL;
  private int headOffset;
  private int tailOffset;

  // The value that relocateNext visited last. The block is NULL if the head is next.
  private long visitedBlock = NULL;
  private int visitedOffset;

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

  /** Visits up to {@code maxCount} of the oldest values of a non-empty queue. Returns how many. */
  public int visitFirstValues(int maxCount, LongConsumer visitor) {
    int endOffset = headBlock == tailBlock ? tailOffset : LINK_OFFSET;
    int count = Math.min(maxCount, (endOffset - headOffset) / Long.BYTES);
    for (int index = 0; index < count; index++) {
      visitor.accept(getLong(headBlock + headOffset + (long) index * Long.BYTES));
    }
    return count;
  }

  /** Removes and returns the oldest value of a non-empty queue. */
  public long removeFirst() {
    long value = getFirst();
    if (headBlock == visitedBlock && headOffset == visitedOffset) {
      visitedBlock = NULL;
    }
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

  /**
   * Continues a traversal from the oldest value to the newest: replaces the next value by the
   * result of {@code relocateValue}, and moves its block if that is in an evacuating region.
   *
   * @return false if no value remained; the next call then begins another traversal
   */
  public boolean relocateNext(LongUnaryOperator relocateValue) {
    if (isEmpty() || (visitedBlock == tailBlock && visitedOffset + Long.BYTES == tailOffset)) {
      visitedBlock = NULL;
      return false;
    }
    visitedOffset += Long.BYTES;
    if (visitedBlock == NULL) {
      headBlock = relocateBlock(headBlock);
      visitedBlock = headBlock;
      visitedOffset = headOffset;
    } else if (visitedOffset == LINK_OFFSET) {
      long nextBlock = relocateBlock(getLong(visitedBlock + LINK_OFFSET));
      putLong(visitedBlock + LINK_OFFSET, nextBlock);
      visitedBlock = nextBlock;
      visitedOffset = 0;
    }
    long address = visitedBlock + visitedOffset;
    putLong(address, relocateValue.applyAsLong(getLong(address)));
    return true;
  }

  private long relocateBlock(long block) {
    if (!allocator.isEvacuating(block)) {
      return block;
    }
    long copy = allocator.copyBlock(block);
    allocator.freeBlock(block);
    tailBlock = block == tailBlock ? copy : tailBlock;
    return copy;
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
