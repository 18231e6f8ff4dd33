package io.revmirror.engine.memory;

import static io.revmirror.engine.memory.NativeMemory.NULL;
import static io.revmirror.engine.memory.NativeMemory.getLong;
import static io.revmirror.engine.memory.NativeMemory.putLong;

/**
 * Free blocks by size class, doubly linked through their first 16 bytes. Below 2 KiB each multiple
 * of 8 is a class; above, each power of two has 16 classes.
 */
final class FreeLists {
  private static final int EXACT_LIMIT_BITS = 11;
  private static final int EXACT_CLASS_COUNT = (1 << EXACT_LIMIT_BITS) / Long.BYTES;
  private static final int SUBCLASS_BITS = 4;
  private static final int CLASS_COUNT = getSizeClass(Integer.MAX_VALUE) + 1;
  private static final int NEXT_OFFSET = 0;
  private static final int PREVIOUS_OFFSET = 8;

  private final long[] heads = new long[CLASS_COUNT];
  private final long[] bytesByClass = new long[CLASS_COUNT];

  /** A bitmap. {@code BitSet.clear} would rescan its words on every call. */
  private final long[] nonEmptyClasses = new long[CLASS_COUNT / Long.SIZE + 1];

  /** Returns a block from the lowest class whose blocks all have {@code sizeBytes}, or NULL. */
  long findBlock(int sizeBytes) {
    int minClass = getSizeClass(sizeBytes - 1) + 1;
    long mask = -1L << minClass;
    for (int word = minClass / Long.SIZE; word < nonEmptyClasses.length; word++, mask = -1L) {
      long bits = nonEmptyClasses[word] & mask;
      if (bits != 0) {
        return heads[word * Long.SIZE + Long.numberOfTrailingZeros(bits)];
      }
    }
    return NULL;
  }

  void addBlock(long block, int sizeBytes) {
    int sizeClass = getSizeClass(sizeBytes);
    bytesByClass[sizeClass] += sizeBytes;
    long head = heads[sizeClass];
    putLong(block + NEXT_OFFSET, head);
    if (head == NULL) {
      nonEmptyClasses[sizeClass / Long.SIZE] |= 1L << sizeClass;
    } else {
      putLong(head + PREVIOUS_OFFSET, block);
    }
    heads[sizeClass] = block;
  }

  /** A head's previous link is never read, so removing a head does not touch its successor. */
  void removeBlock(long block, int sizeBytes) {
    int sizeClass = getSizeClass(sizeBytes);
    bytesByClass[sizeClass] -= sizeBytes;
    long next = getLong(block + NEXT_OFFSET);
    if (heads[sizeClass] == block) {
      heads[sizeClass] = next;
      if (next == NULL) {
        nonEmptyClasses[sizeClass / Long.SIZE] &= ~(1L << sizeClass);
      }
      return;
    }
    long previous = getLong(block + PREVIOUS_OFFSET);
    putLong(previous + NEXT_OFFSET, next);
    if (next != NULL) {
      putLong(next + PREVIOUS_OFFSET, previous);
    }
  }

  /**
   * Returns the largest size for which the blocks that can serve it have {@code totalBytes}, or 0.
   */
  int findReusableSize(long totalBytes) {
    long sumBytes = 0;
    for (int sizeClass = CLASS_COUNT - 1; sizeClass > 0; sizeClass--) {
      sumBytes += bytesByClass[sizeClass];
      if (sumBytes >= totalBytes) {
        return getMinSize(sizeClass);
      }
    }
    return 0;
  }

  private static int getMinSize(int sizeClass) {
    if (sizeClass < EXACT_CLASS_COUNT) {
      return sizeClass * Long.BYTES;
    }
    int offset = sizeClass - EXACT_CLASS_COUNT;
    int subclassCount = 1 << SUBCLASS_BITS;
    return (subclassCount + offset % subclassCount)
        << (EXACT_LIMIT_BITS + offset / subclassCount - SUBCLASS_BITS);
  }

  private static int getSizeClass(int sizeBytes) {
    if (sizeBytes < 1 << EXACT_LIMIT_BITS) {
      return sizeBytes / Long.BYTES;
    }
    int exponent = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(sizeBytes);
    int subclass = (sizeBytes >>> (exponent - SUBCLASS_BITS)) - (1 << SUBCLASS_BITS);
    return EXACT_CLASS_COUNT + ((exponent - EXACT_LIMIT_BITS) << SUBCLASS_BITS) + subclass;
  }
}
