package io.revmirror.engine.row;

import static io.revmirror.engine.memory.NativeMemory.NULL;
import static io.revmirror.engine.memory.NativeMemory.getLong;
import static io.revmirror.engine.memory.NativeMemory.putLong;

import io.revmirror.engine.memory.BlockAllocator;

/**
 * The entries of 4,096 consecutive ids of a {@link RowIdTable}. A page is the address of its block,
 * whose lowest bit is set if the page is packed.
 *
 * <pre>
 * dense  = entry:64[4096]
 * packed = group[128] entry:64[*]
 * group  = firstEntryIndex:32 | presenceBitmap:32
 * </pre>
 *
 * <p>A packed page has entries only for the ids that were allocated when it was created. The entry
 * of a free id is negative.
 */
final class IdPage {
  static final int INDEX_BITS = 12;
  static final int ID_COUNT = 1 << INDEX_BITS;
  static final long FREE_ENTRY = Long.MIN_VALUE;

  private static final long PACKED = 1;
  private static final int GROUP_COUNT = ID_COUNT / Integer.SIZE;

  /** A packed page without entries, which has no block. */
  static final long EMPTY = NULL | PACKED;

  private IdPage() {}

  static boolean isPacked(long page) {
    return (page & PACKED) != 0;
  }

  static long getBlock(long page) {
    return page & ~PACKED;
  }

  static int getEntryCount(long page) {
    if (!isPacked(page)) {
      return ID_COUNT;
    }
    long lastGroup = getGroup(page, GROUP_COUNT - 1);
    return (int) (lastGroup >>> Integer.SIZE) + Integer.bitCount((int) lastGroup);
  }

  /** Returns the address of the entry of {@code rowId}, or NULL if a packed page has none. */
  static long findEntryAddress(long page, int rowId) {
    int index = rowId & (ID_COUNT - 1);
    return isPacked(page) ? findPackedEntry(page, index) : page + (long) index * Long.BYTES;
  }

  static long getEntry(long page, int rowId) {
    long address = findEntryAddress(page, rowId);
    return address == NULL ? FREE_ENTRY : getLong(address);
  }

  /** Returns a dense page whose entries are uninitialized. */
  static long allocateDensePage(BlockAllocator allocator) {
    return allocator.allocateCacheLines(ID_COUNT * Long.BYTES);
  }

  static long createPackedCopy(BlockAllocator allocator, long page, int allocatedIdCount) {
    if (allocatedIdCount == 0) {
      return EMPTY;
    }
    long block = allocator.allocateCacheLines((GROUP_COUNT + allocatedIdCount) * Long.BYTES);
    long entryCount = 0;
    for (int groupIndex = 0; groupIndex < GROUP_COUNT; groupIndex++) {
      long group = entryCount << Integer.SIZE;
      for (int bit = 0; bit < Integer.SIZE; bit++) {
        long entry = getEntry(page, groupIndex * Integer.SIZE + bit);
        if (entry >= 0) {
          putLong(block + (GROUP_COUNT + entryCount++) * Long.BYTES, entry);
          group |= 1L << bit;
        }
      }
      putLong(block + (long) groupIndex * Long.BYTES, group);
    }
    return block | PACKED;
  }

  static long copyPage(BlockAllocator allocator, long page) {
    return allocator.copyBlock(getBlock(page)) | (page & PACKED);
  }

  private static long findPackedEntry(long page, int index) {
    long group = getGroup(page, index / Integer.SIZE);
    long bit = 1L << (index % Integer.SIZE);
    long entryIndex = (group >>> Integer.SIZE) + Long.bitCount(group & (bit - 1));
    return (group & bit) == 0 ? NULL : getBlock(page) + (GROUP_COUNT + entryIndex) * Long.BYTES;
  }

  private static long getGroup(long page, int groupIndex) {
    return page == EMPTY ? 0 : getLong(getBlock(page) + (long) groupIndex * Long.BYTES);
  }
}
