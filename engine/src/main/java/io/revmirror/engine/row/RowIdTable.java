package io.revmirror.engine.row;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import java.util.Arrays;

/**
 * Maps a row id to the newest version of its row. Trees hold row ids, so an update changes one
 * entry here and no tree. One writer, any number of readers.
 *
 * <p>Entries are in fixed pages that never move. Free entries are negative and form a list.
 */
public final class RowIdTable {
  private static final int PAGE_BITS = 12;
  private static final int PAGE_ENTRY_COUNT = 1 << PAGE_BITS;
  private static final int NO_ROW_ID = -1;

  private final BlockAllocator allocator;
  private volatile long[] pages = new long[1];
  private int pageCount;
  private int rowIdLimit;
  private int firstFreeRowId = NO_ROW_ID;

  /** Creates a table in which the ids below {@code initialRowCount} are allocated. */
  public RowIdTable(BlockAllocator allocator, int initialRowCount) {
    this.allocator = allocator;
    growTo(initialRowCount);
  }

  public long getNewestVersion(int rowId) {
    return requireVersion(NativeMemory.getLongAcquire(getEntryAddress(rowId)));
  }

  /**
   * Replaces the first {@code rowCount} row ids in {@code rows} by their newest versions. The loop
   * that misses the cache does nothing else, so that many of its iterations are in flight at once.
   */
  public void resolveVersions(long[] rows, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      rows[index] = getEntryAddress((int) rows[index]);
    }
    for (int index = 0; index < rowCount; index++) {
      rows[index] = NativeMemory.getLongAcquire(rows[index]);
    }
    for (int index = 0; index < rowCount; index++) {
      requireVersion(rows[index]);
    }
  }

  public void prefetchEntry(int rowId) {
    NativeMemory.prefetchLine(getEntryAddress(rowId));
  }

  /** Like {@link #resolveVersions}, and prefetches the keys of those versions. */
  public void prefetchKeys(long[] rows, int rowCount) {
    resolveVersions(rows, rowCount);
    for (int index = 0; index < rowCount; index++) {
      RowVersion.prefetchKey(rows[index]);
    }
  }

  public void setNewestVersion(int rowId, long version) {
    NativeMemory.putLongRelease(getEntryAddress(rowId), version);
  }

  public int allocateRowId() {
    if (firstFreeRowId == NO_ROW_ID) {
      growTo(Math.incrementExact(rowIdLimit));
      return rowIdLimit - 1;
    }
    int rowId = firstFreeRowId;
    firstFreeRowId = (int) NativeMemory.getLong(getEntryAddress(rowId));
    return rowId;
  }

  /** Makes an id that no reader can reach available for reuse. */
  public void freeRowId(int rowId) {
    NativeMemory.putLong(getEntryAddress(rowId), Long.MIN_VALUE | firstFreeRowId);
    firstFreeRowId = rowId;
  }

  /** Returns an exclusive upper bound on the allocated ids. */
  public int getRowIdLimit() {
    return rowIdLimit;
  }

  private void growTo(int newRowIdLimit) {
    while ((long) pageCount * PAGE_ENTRY_COUNT < newRowIdLimit) {
      long[] grownPages = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount);
      grownPages[pageCount++] = allocator.allocateBlock(PAGE_ENTRY_COUNT * Long.BYTES);
      pages = grownPages;
    }
    rowIdLimit = newRowIdLimit;
  }

  private static long requireVersion(long entry) {
    if (entry < 0) {
      throw new IllegalStateException("an index member refers to a deleted row");
    }
    return entry;
  }

  private long getEntryAddress(int rowId) {
    return pages[rowId >>> PAGE_BITS] + (long) (rowId & (PAGE_ENTRY_COUNT - 1)) * Long.BYTES;
  }
}
