package io.revmirror.engine.memory;

import static io.revmirror.engine.memory.NativeRegions.HUGE_PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class RegionPrefaulterTest {
  private static final int PAGE_BYTES = 4096;

  @Test
  @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
  void pagesAheadOfTheLastAllocationBecomeResident() {
    BlockAllocator allocator = new BlockAllocator();
    int blockBytes = 1 << 20;
    long reservedBytes = 0;
    while (allocator.getReservedBytes() - reservedBytes < 4 * HUGE_PAGE_BYTES) {
      reservedBytes = allocator.getReservedBytes();
      allocator.allocateBlock(blockBytes);
    }
    long unallocatedAddress =
        allocator.allocateBlock(blockBytes) + blockBytes + RegionPrefaulter.MIN_DISTANCE_BYTES;

    await().until(() -> isResident(unallocatedAddress));
    allocator.freeAllRegions();
  }

  @Test
  void allocatorsPrefaultEachHugePageInAdvanceAndAtDifferentAllocations() {
    int blockBytes = HUGE_PAGE_BYTES / 8;
    long pageAddress = 4L * HUGE_PAGE_BYTES;
    Set<Long> prefaultingBlocks = new HashSet<>();
    for (int count = 0; count < 1000; count++) {
      RegionPrefaulter prefaulter = new RegionPrefaulter();
      long block = 0;
      while (!prefaulter.isPrefaultDue(block, blockBytes)
          || block + blockBytes + prefaulter.getDistanceBytes() < pageAddress) {
        block += blockBytes;
      }
      prefaultingBlocks.add(block);
    }

    assertThat(prefaultingBlocks)
        .hasSizeGreaterThanOrEqualTo(8)
        .allMatch(block -> block < pageAddress - RegionPrefaulter.MIN_DISTANCE_BYTES);
  }

  @Test
  void populatingKeepsTheContent() {
    byte[] content = new byte[HUGE_PAGE_BYTES];
    new SplittableRandom(1).nextBytes(content);
    long region = NativeRegions.allocateRegion(content.length);
    NativeMemory.copyFromArray(content, 0, region, content.length);

    NativeRegions.populatePages(region + 1, content.length - 1);

    assertThat(NativeMemory.copyToNewArray(region, content.length)).isEqualTo(content);
    NativeRegions.freeRegion(region, content.length);
  }

  /** Bit 63 of a little-endian pagemap entry is set for a resident page. */
  private static boolean isResident(long address) throws IOException {
    try (RandomAccessFile pagemap = new RandomAccessFile("/proc/self/pagemap", "r")) {
      byte[] entry = new byte[Long.BYTES];
      pagemap.seek(address / PAGE_BYTES * Long.BYTES);
      pagemap.readFully(entry);
      return entry[Long.BYTES - 1] < 0;
    }
  }
}
