package io.revmirror.engine.memory;

/** One range of memory that a {@link BlockAllocator} divides into blocks. */
final class Region {
  final long address;
  final int sizeBytes;

  /** The total size of the allocated and the cached blocks. */
  int usedBytes;

  /** Whether the blocks are to be moved elsewhere, so that the region can be released. */
  boolean isEvacuating;

  /** The blocks below this address are in no free list, and are neither coalesced nor reused. */
  long withdrawnEnd;

  Region(long address, int sizeBytes) {
    this.address = address;
    this.sizeBytes = sizeBytes;
  }

  double getOccupancy() {
    return (double) usedBytes / sizeBytes;
  }
}
