package io.revmirror.engine.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The regions of one {@link BlockAllocator}, in ascending order of address. */
final class RegionTable {
  private final List<Region> regions = new ArrayList<>();
  private long[] addresses = new long[8];
  private long reservedBytes;
  private long evacuatingBytes;

  void addRegion(Region region) {
    int regionCount = regions.size();
    if (regionCount == addresses.length) {
      addresses = Arrays.copyOf(addresses, 2 * regionCount);
    }
    int index = -Arrays.binarySearch(addresses, 0, regionCount, region.address) - 1;
    System.arraycopy(addresses, index, addresses, index + 1, regionCount - index);
    addresses[index] = region.address;
    regions.add(index, region);
    reservedBytes += region.sizeBytes;
  }

  /** Returns the memory of {@code region} to the operating system. */
  void releaseRegion(Region region) {
    int index = findIndex(region.address);
    regions.remove(index);
    System.arraycopy(addresses, index + 1, addresses, index, regions.size() - index);
    reservedBytes -= region.sizeBytes;
    evacuatingBytes -= region.isEvacuating ? region.sizeBytes : 0;
    NativeRegions.freeRegion(region.address, region.sizeBytes);
  }

  void releaseAllRegions() {
    while (!regions.isEmpty()) {
      releaseRegion(regions.getLast());
    }
  }

  /** Takes over the regions of {@code other}, none of which may be evacuating. */
  void mergeFrom(RegionTable other) {
    other.regions.forEach(this::addRegion);
    other.regions.clear();
    other.reservedBytes = 0;
  }

  Region findRegion(long block) {
    return regions.get(findIndex(block));
  }

  boolean isEvacuating(long block) {
    return evacuatingBytes > 0 && findRegion(block).isEvacuating;
  }

  /** Marks and returns the least occupied regions, until at most {@code maxUsableBytes} remain. */
  List<Region> selectForEvacuation(long maxUsableBytes) {
    List<Region> candidates = new ArrayList<>(regions);
    candidates.sort(Comparator.comparingDouble(Region::getOccupancy));
    List<Region> selected = new ArrayList<>();
    for (Region region : candidates) {
      if (!region.isEvacuating && getUsableBytes() > maxUsableBytes) {
        region.isEvacuating = true;
        evacuatingBytes += region.sizeBytes;
        selected.add(region);
      }
    }
    return selected;
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns the total size of the regions that are not evacuating. */
  long getUsableBytes() {
    return reservedBytes - evacuatingBytes;
  }

  private int findIndex(long address) {
    int index = 0;
    for (int count = regions.size(); count > 1; count -= count >>> 1) {
      int middle = index + (count >>> 1);
      index = addresses[middle] <= address ? middle : index;
    }
    return index;
  }
}
