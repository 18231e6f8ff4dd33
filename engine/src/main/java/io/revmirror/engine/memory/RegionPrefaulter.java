package io.revmirror.engine.memory;

import static io.revmirror.engine.memory.NativeMemory.NULL;
import static io.revmirror.engine.memory.NativeRegions.HUGE_PAGE_BYTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Moves the page faults of one {@link BlockAllocator} to a background thread. The first write to a
 * huge page takes milliseconds if the kernel must compact memory or a hypervisor must supply it,
 * and commits wait for the writer meanwhile. See journal/page-faults.md.
 *
 * <p>Prefaulting changes no memory content. A request may therefore be discarded, or run after its
 * region was freed, and the thread cannot affect a deterministic simulation.
 */
final class RegionPrefaulter {
  static final int MIN_DISTANCE_BYTES = HUGE_PAGE_BYTES / 2;

  private static final int INTERVAL_BYTES = HUGE_PAGE_BYTES / 2;
  private static final int MAX_QUEUED_REQUESTS = 16;

  /** Short, because a live thread retains the class loader of a closed library. */
  private static final long IDLE_TIMEOUT_SECONDS = 1;

  private static final Executor EXECUTOR =
      new ThreadPoolExecutor(
          0,
          1,
          IDLE_TIMEOUT_SECONDS,
          SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
          Thread.ofPlatform().name("revmirror-prefault").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  /**
   * All replicas allocate the same blocks. With equal distances, they would fault in each huge page
   * at the same moment, and fill a machine that they share. See journal/job-stalls.md.
   */
  private final int distanceBytes =
      MIN_DISTANCE_BYTES + ThreadLocalRandom.current().nextInt(HUGE_PAGE_BYTES);

  private long spareRegion;
  private int spareBytes;

  /** Returns how far beyond the last allocation memory should be resident. */
  int getDistanceBytes() {
    return distanceBytes;
  }

  /** Returns whether the allocation of {@code block} should prefault the memory after it. */
  boolean isPrefaultDue(long block, int blockBytes) {
    long residentEnd = block + distanceBytes;
    return residentEnd / INTERVAL_BYTES != (residentEnd + blockBytes) / INTERVAL_BYTES;
  }

  /** Makes {@code sizeBytes} from {@code address} resident, asynchronously. */
  static void prefaultRange(long address, long sizeBytes) {
    EXECUTOR.execute(() -> NativeRegions.populatePages(address, sizeBytes));
  }

  /** Allocates a spare region unless one exists, and prefaults the pages of its boundary tags. */
  void prepareRegion(int regionBytes) {
    if (spareRegion == NULL) {
      spareRegion = NativeRegions.allocateRegion(regionBytes);
      spareBytes = regionBytes;
      prefaultRange(spareRegion, HUGE_PAGE_BYTES);
      prefaultRange(spareRegion + regionBytes - 1, 1);
    }
  }

  /** Returns the spare region if it has {@code regionBytes}, and otherwise a new one. */
  long takeRegion(int regionBytes) {
    if (spareRegion == NULL || spareBytes != regionBytes) {
      freeSpareRegion();
      return NativeRegions.allocateRegion(regionBytes);
    }
    long region = spareRegion;
    spareRegion = NULL;
    return region;
  }

  void freeSpareRegion() {
    if (spareRegion != NULL) {
      NativeRegions.freeRegion(spareRegion, spareBytes);
      spareRegion = NULL;
    }
  }
}
