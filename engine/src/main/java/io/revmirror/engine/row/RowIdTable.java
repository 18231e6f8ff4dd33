package io.revmirror.engine.row;

import static io.revmirror.engine.memory.NativeMemory.NULL;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.reclaim.GarbageKind;
import io.revmirror.engine.reclaim.Reclaimer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Maps a row id to the newest version of its row. Trees hold row ids, so an update changes one
 * entry here and no tree. One writer, any number of readers.
 *
 * <p>A row keeps its id. The table shrinks by packing an {@link IdPage} once half of its entries
 * are free, and unpacks one when the dense pages are full. A replaced page is never written again.
 * A reader still using it pinned its epoch before the replacement, so the page leads to every
 * version that the reader may see.
 */
public final class RowIdTable {
  private static final VarHandle PAGE = MethodHandles.arrayElementVarHandle(long[].class);

  /** Keeps a page from being packed and unpacked in turn. */
  private static final int MIN_FREE_IDS_TO_PACK = 2 * IdPage.ID_COUNT;

  private final BlockAllocator allocator;
  private final Reclaimer reclaimer;
  private final BitSet densePagesWithFreeIds = new BitSet();
  private volatile long[] pages = new long[0];
  private int[] allocatedIdCounts = new int[0];

  /** For each dense page, the head of the list that is linked through its free entries. */
  private int[] firstFreeIds = new int[0];

  private int pageCount;
  private int freeDenseIdCount;

  /** The page in which the last id was allocated or freed, and so is likely to be cached. */
  private int recentPageIndex;

  /** Creates a table in which the ids below {@code initialRowCount} are allocated. */
  public RowIdTable(BlockAllocator allocator, Reclaimer reclaimer, int initialRowCount) {
    this.allocator = allocator;
    this.reclaimer = reclaimer;
    while (pageCount < initialRowCount / IdPage.ID_COUNT) {
      int pageIndex = appendEmptyPage();
      replacePage(pageIndex, IdPage.allocateDensePage(allocator));
      allocatedIdCounts[pageIndex] = IdPage.ID_COUNT;
    }
    for (int count = initialRowCount % IdPage.ID_COUNT; count > 0; count--) {
      allocateRowId();
    }
  }

  public long getNewestVersion(int rowId) {
    return requireAddress(NativeMemory.getLongAcquire(getEntryAddress(rowId)));
  }

  /** Like {@link #getNewestVersion}, but returns NULL if the id is free. For the writer only. */
  public long findNewestVersion(int rowId) {
    return Math.max(NULL, IdPage.getEntry(getPage(rowId), rowId));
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
      requireAddress(rows[index]);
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

  /** Sets the versions of {@code count} of the initial rows, before the table is published. */
  public void loadVersions(int firstRowId, long[] versions, int count) {
    for (int index = 0; index < count; ) {
      int rowId = firstRowId + index;
      int length = Math.min(count - index, IdPage.ID_COUNT - rowId % IdPage.ID_COUNT);
      NativeMemory.copyFromArray(versions, index, getEntryAddress(rowId), length);
      index += length;
    }
  }

  /** Returns a free id. {@link #setNewestVersion} must follow before any id is freed. */
  public int allocateRowId() {
    if (!densePagesWithFreeIds.get(recentPageIndex)) {
      recentPageIndex = freeDenseIdCount > 0 ? densePagesWithFreeIds.nextSetBit(0) : unpackPage();
    }
    int rowId = firstFreeIds[recentPageIndex];
    firstFreeIds[recentPageIndex] = (int) NativeMemory.getLong(getEntryAddress(rowId));
    freeDenseIdCount--;
    if (++allocatedIdCounts[recentPageIndex] == IdPage.ID_COUNT) {
      densePagesWithFreeIds.clear(recentPageIndex);
    }
    return rowId;
  }

  /** Makes an id that no reader can reach available for reuse. */
  public void freeRowId(int rowId) {
    int pageIndex = rowId >>> IdPage.INDEX_BITS;
    long page = getPage(rowId);
    int allocatedIdCount = --allocatedIdCounts[pageIndex];
    if (IdPage.isPacked(page)) {
      NativeMemory.putLong(getEntryAddress(rowId), IdPage.FREE_ENTRY);
    } else {
      addFreeId(page, rowId);
      recentPageIndex = pageIndex;
    }
    if (allocatedIdCount <= IdPage.getEntryCount(page) / 2
        && (IdPage.isPacked(page) || freeDenseIdCount >= MIN_FREE_IDS_TO_PACK)) {
      freeDenseIdCount -= IdPage.isPacked(page) ? 0 : IdPage.ID_COUNT - allocatedIdCount;
      densePagesWithFreeIds.clear(pageIndex);
      replacePage(pageIndex, IdPage.createPackedCopy(allocator, page, allocatedIdCount));
    }
  }

  /** Returns an exclusive upper bound on the allocated ids. */
  public int getRowIdLimit() {
    return Math.multiplyExact(pageCount, IdPage.ID_COUNT);
  }

  /**
   * Moves the first page from {@code fromIndex} on that is in an evacuating region.
   *
   * @return the index at which to continue, or -1 if there is no such page
   */
  public int relocateNextPage(int fromIndex) {
    for (int pageIndex = fromIndex; pageIndex < pageCount; pageIndex++) {
      long page = pages[pageIndex];
      if (page != IdPage.EMPTY && allocator.isEvacuating(IdPage.getBlock(page))) {
        replacePage(pageIndex, IdPage.copyPage(allocator, page));
        return pageIndex + 1;
      }
    }
    return -1;
  }

  /** Makes the first packed page dense, or adds a dense page, and returns its index. */
  private int unpackPage() {
    int pageIndex = 0;
    while (pageIndex < pageCount && !IdPage.isPacked(pages[pageIndex])) {
      pageIndex++;
    }
    if (pageIndex == pageCount) {
      appendEmptyPage();
    }
    long packedPage = pages[pageIndex];
    long densePage = IdPage.allocateDensePage(allocator);
    int firstId = pageIndex * IdPage.ID_COUNT;
    for (int rowId = Math.addExact(firstId, IdPage.ID_COUNT) - 1; rowId >= firstId; rowId--) {
      long entry = IdPage.getEntry(packedPage, rowId);
      if (entry < 0) {
        addFreeId(densePage, rowId);
      } else {
        NativeMemory.putLong(IdPage.findEntryAddress(densePage, rowId), entry);
      }
    }
    replacePage(pageIndex, densePage);
    return pageIndex;
  }

  private void addFreeId(long densePage, int rowId) {
    int pageIndex = rowId >>> IdPage.INDEX_BITS;
    NativeMemory.putLong(
        IdPage.findEntryAddress(densePage, rowId), IdPage.FREE_ENTRY | firstFreeIds[pageIndex]);
    firstFreeIds[pageIndex] = rowId;
    densePagesWithFreeIds.set(pageIndex);
    freeDenseIdCount++;
  }

  private int appendEmptyPage() {
    if (pageCount == pages.length) {
      int capacity = 2 * pageCount + 1;
      allocatedIdCounts = Arrays.copyOf(allocatedIdCounts, capacity);
      firstFreeIds = Arrays.copyOf(firstFreeIds, capacity);
      pages = Arrays.copyOf(pages, capacity);
    }
    PAGE.setRelease(pages, pageCount, IdPage.EMPTY);
    return pageCount++;
  }

  private void replacePage(int pageIndex, long newPage) {
    long oldPage = pages[pageIndex];
    PAGE.setRelease(pages, pageIndex, newPage);
    if (oldPage != IdPage.EMPTY) {
      reclaimer.retireBlock(GarbageKind.TABLE_BLOCK, IdPage.getBlock(oldPage));
    }
  }

  private static long requireAddress(long entry) {
    if (entry <= NULL) {
      throw new IllegalStateException("an index entry refers to a deleted row");
    }
    return entry;
  }

  private long getEntryAddress(int rowId) {
    return requireAddress(IdPage.findEntryAddress(getPage(rowId), rowId));
  }

  private long getPage(int rowId) {
    return (long) PAGE.getAcquire(pages, rowId >>> IdPage.INDEX_BITS);
  }
}
