package io.revmirror.engine.tree;

import static io.revmirror.engine.memory.NativeMemory.CACHE_LINE_BYTES;
import static io.revmirror.engine.memory.NativeMemory.getInt;
import static io.revmirror.engine.memory.NativeMemory.putInt;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import java.util.Arrays;

/**
 * The keys between the children of a {@link Branch}, in an immutable block. Separator {@code i} is
 * the inclusive lower bound on the positions in child {@code i + 1}.
 *
 * <pre>
 * block = firstEpoch:64 count:32 prefixLength:32 head:32[32] prefix suffixOffset:32[count + 1] suffixes
 * </pre>
 *
 * <p>A separator is the common prefix and its own suffix. Its head is the first four bytes of that
 * suffix, padded with zeros. A search compares heads without branches, and reads suffixes only
 * where the heads are equal. The unused heads have the maximum value.
 */
final class Separators {
  private static final int COUNT_OFFSET = 8;
  private static final int PREFIX_LENGTH_OFFSET = 12;
  private static final int HEADS_OFFSET = 16;
  private static final int HEAD_COUNT = Branch.MAX_CHILD_COUNT;
  private static final int PREFIX_OFFSET = HEADS_OFFSET + HEAD_COUNT * Integer.BYTES;
  private static final int MAX_HEAD = -1;

  private Separators() {}

  /**
   * Returns a block with {@code count} sorted separators, of which number {@code i} is in {@code
   * keys} from {@code offsets[i]} to {@code offsets[i + 1]}. A block with {@link
   * Branch#MAX_CHILD_COUNT} or more cannot be searched.
   */
  static long createBlock(
      BlockAllocator allocator, long firstEpoch, byte[] keys, int[] offsets, int count) {
    // The first and the last share what all between them do.
    int prefixLength =
        count < 2
            ? 0
            : Arrays.mismatch(keys, 0, offsets[1], keys, offsets[count - 1], offsets[count]);
    int offsetsOffset = PREFIX_OFFSET + prefixLength;
    int suffixOffset = offsetsOffset + (count + 1) * Integer.BYTES;
    long block = allocator.allocateCacheLines(suffixOffset + offsets[count] - count * prefixLength);
    TreeNode.setFirstEpoch(block, firstEpoch);
    putInt(block + COUNT_OFFSET, count);
    putInt(block + PREFIX_LENGTH_OFFSET, prefixLength);
    NativeMemory.copyFromArray(keys, 0, block + PREFIX_OFFSET, prefixLength);
    for (int index = 0; index < count; index++) {
      int start = offsets[index] + prefixLength;
      int length = offsets[index + 1] - start;
      putInt(block + offsetsOffset + (long) index * Integer.BYTES, suffixOffset);
      NativeMemory.copyFromArray(keys, start, block + suffixOffset, length);
      suffixOffset += length;
    }
    putInt(block + offsetsOffset + (long) count * Integer.BYTES, suffixOffset);
    for (int index = 0; index < HEAD_COUNT; index++) {
      putInt(getHeadAddress(block, index), index < count ? computeHead(block, index) : MAX_HEAD);
    }
    return block;
  }

  /** Returns the number of separators that are at most {@code position}. */
  static int findChildEntry(long block, Position position) {
    int prefixLength = getPrefixLength(block);
    int prefixOrder = comparePrefix(block, position);
    if (prefixOrder != 0) {
      return prefixOrder > 0 ? 0 : getCount(block);
    }
    long head = position.getHead(prefixLength);
    int entry = countHeadsBelow(block, head);
    if (getHead(block, entry) != head) {
      return entry;
    }
    for (int count = Math.min(getCount(block), countHeadsBelow(block, head + 1)) - entry;
        count > 0; ) {
      int lowerCount = count >>> 1;
      int atMostMask =
          (compareSuffix(block, entry + lowerCount, position) - 1) >> (Integer.SIZE - 1);
      entry += (lowerCount + 1) & atMostMask;
      count = (count + atMostMask) >>> 1;
    }
    return entry;
  }

  /** Compares separator {@code index} with {@code position}. */
  static int compareSeparator(long block, int index, Position position) {
    int prefixOrder = comparePrefix(block, position);
    return prefixOrder != 0 ? prefixOrder : compareSuffix(block, index, position);
  }

  static int getLength(long block, int index) {
    return getPrefixLength(block) + getSuffixLength(block, index);
  }

  static byte[] copySeparator(long block, int index) {
    byte[] separator = new byte[getLength(block, index)];
    copySeparatorTo(block, index, separator, 0);
    return separator;
  }

  static void copySeparatorTo(long block, int index, byte[] target, int offset) {
    int prefixLength = getPrefixLength(block);
    NativeMemory.copyToArray(block + PREFIX_OFFSET, target, offset, prefixLength);
    NativeMemory.copyToArray(
        block + getSuffixOffset(block, index),
        target,
        offset + prefixLength,
        getSuffixLength(block, index));
  }

  static void prefetchSeparators(long block) {
    NativeMemory.prefetchFourLines(block);
    NativeMemory.prefetchFourLines(block + 4 * CACHE_LINE_BYTES);
  }

  /** Takes two steps of independent loads, which have half the latency of a binary search. */
  private static int countHeadsBelow(long block, long head) {
    long groupCount = 0;
    for (int index = 3; index < HEAD_COUNT - 1; index += 4) {
      groupCount += countIfBelow(block, index, head);
    }
    int first = 4 * (int) groupCount;
    return first
        + (int)
            (countIfBelow(block, first, head)
                + countIfBelow(block, first + 1, head)
                + countIfBelow(block, first + 2, head));
  }

  private static long countIfBelow(long block, int index, long head) {
    return (getHead(block, index) - head) >>> (Long.SIZE - 1);
  }

  /** Returns 0 if {@code position} starts with the prefix. */
  private static int comparePrefix(long block, Position position) {
    return position.comparePrefix(block + PREFIX_OFFSET, getPrefixLength(block));
  }

  private static int compareSuffix(long block, int index, Position position) {
    int prefixLength = getPrefixLength(block);
    return NativeMemory.comparePadded(
        block + getSuffixOffset(block, index),
        getSuffixLength(block, index),
        position.buffer,
        prefixLength,
        position.length - prefixLength);
  }

  private static int computeHead(long block, int index) {
    long word = NativeMemory.getBigEndianLong(block + getSuffixOffset(block, index));
    int length = Math.min(getSuffixLength(block, index), Integer.BYTES);
    return (int) ((word & ~(-1L >>> (length * Byte.SIZE))) >>> Integer.SIZE);
  }

  private static long getHead(long block, int index) {
    return Integer.toUnsignedLong(getInt(getHeadAddress(block, index)));
  }

  private static long getHeadAddress(long block, int index) {
    return block + HEADS_OFFSET + (long) index * Integer.BYTES;
  }

  private static int getCount(long block) {
    return getInt(block + COUNT_OFFSET);
  }

  private static int getPrefixLength(long block) {
    return getInt(block + PREFIX_LENGTH_OFFSET);
  }

  private static int getSuffixOffset(long block, int index) {
    return getInt(block + PREFIX_OFFSET + getPrefixLength(block) + (long) index * Integer.BYTES);
  }

  private static int getSuffixLength(long block, int index) {
    return getSuffixOffset(block, index + 1) - getSuffixOffset(block, index);
  }
}
