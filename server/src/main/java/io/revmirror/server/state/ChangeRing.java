package io.revmirror.server.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A ring buffer of changed positions in revision order. Each record is on two chains that run from
 * the newest record to the oldest, so a search stops at the read revision and eviction unlinks
 * nothing. The storage is a few large arrays that the garbage collector never has to trace.
 *
 * <p>An address is the number of bytes before a record since the ring was created. Links are
 * distances, and one that leads below {@code tailAddress} ends its chain.
 */
final class ChangeRing {
  /** Tests the position at [start, end) of {@code buffer}. */
  @FunctionalInterface
  interface PositionFilter {
    boolean matches(byte[] buffer, int start, int end);
  }

  private static final int HASH_LINK_OFFSET = 8;
  private static final int SPACE_LINK_OFFSET = 12;
  private static final int SPACE_OFFSET = 16;
  private static final int LENGTH_OFFSET = 20;
  private static final int FINGERPRINT_OFFSET = 22;
  private static final int HEADER_BYTES = 24;

  /** Bounds the time of {@link #mayHaveHash} on a chain that a hot position shares. */
  private static final int MAX_FINGERPRINT_COUNT = 8;

  private static final int SPACE_CHAIN_COUNT = 64;
  private static final int BYTES_PER_HASH_CHAIN = 2048;

  private final SegmentAllocator allocator;

  /** The difference between the first addresses of consecutive segments, a power of two. */
  private final int strideBytes;

  private final ByteBuffer[] segments;
  private final long[] lastRevisionBySegment;

  /** The segments that a snapshot may read, which are replaced instead of overwritten. */
  private final BitSet sharedSegments = new BitSet();

  // Two elements for each chain: the address and the revision of its newest record.
  private final long[] hashChainHeads;
  private final long[] spaceChainHeads = new long[2 * SPACE_CHAIN_COUNT];

  // Address 0, the head of an empty chain, is always below the tail.
  private long tailAddress;
  private long headAddress;
  private long lowerBoundRevision;

  /**
   * Creates a ring for the changes after {@code lowerBoundRevision}. Segments are allocated on use.
   */
  ChangeRing(long capacityBytes, long lowerBoundRevision) {
    this.allocator = new SegmentAllocator(capacityBytes);
    this.strideBytes = allocator.getStrideBytes();
    int segmentCount = Integer.highestOneBit(Math.toIntExact(capacityBytes) / strideBytes);
    this.segments = new ByteBuffer[Math.max(2, segmentCount)];
    this.lastRevisionBySegment = new long[segments.length];
    this.hashChainHeads = new long[2 * (strideBytes / BYTES_PER_HASH_CHAIN) * segments.length];
    this.tailAddress = strideBytes;
    this.headAddress = strideBytes;
    this.lowerBoundRevision = lowerBoundRevision;
  }

  private ChangeRing(ChangeRing source, long tailAddress) {
    this.allocator = source.allocator;
    this.strideBytes = source.strideBytes;
    this.segments = source.segments.clone();
    this.lastRevisionBySegment = new long[0];
    this.hashChainHeads = new long[0];
    this.tailAddress = tailAddress;
    System.arraycopy(source.spaceChainHeads, 0, spaceChainHeads, 0, spaceChainHeads.length);
  }

  /**
   * Returns the records after {@code readRevision} without copying them. The result never changes,
   * and supports only {@link #findInSpace}.
   */
  ChangeRing createSnapshot(long readRevision) {
    long address = headAddress;
    while (address > tailAddress
        && lastRevisionBySegment[getSegmentIndex(address - 1)] > readRevision) {
      address -= getOffset(address - 1) + 1;
      sharedSegments.set(getSegmentIndex(address));
    }
    return new ChangeRing(this, address);
  }

  /** Returns the lowest revision after which the ring holds every change. */
  long getLowerBoundRevision() {
    return lowerBoundRevision;
  }

  void append(long revision, int space, int hash, byte[] source, int start, int length) {
    long address = allocateRecord(HEADER_BYTES + length);
    int offset = getOffset(address);
    segments[getSegmentIndex(address)]
        .putLong(offset, revision)
        .putInt(offset + HASH_LINK_OFFSET, pushHead(hashChainHeads, hash, address, revision))
        .putInt(offset + SPACE_LINK_OFFSET, pushHead(spaceChainHeads, space, address, revision))
        .putInt(offset + SPACE_OFFSET, space)
        .putChar(offset + LENGTH_OFFSET, (char) length)
        .putChar(offset + FINGERPRINT_OFFSET, getFingerprint(hash))
        .put(offset + HEADER_BYTES, source, start, length);
    lastRevisionBySegment[getSegmentIndex(address)] = revision;
  }

  /**
   * Unlinks the records after {@code revision}. Their bytes stay until they are evicted, because a
   * snapshot may be reading them.
   */
  void truncateTo(long revision) {
    truncateChains(hashChainHeads, HASH_LINK_OFFSET, revision);
    truncateChains(spaceChainHeads, SPACE_LINK_OFFSET, revision);
    Arrays.setAll(lastRevisionBySegment, index -> Math.min(lastRevisionBySegment[index], revision));
    lowerBoundRevision = Math.min(lowerBoundRevision, revision);
  }

  /** Returns false only if no record after {@code readRevision} has {@code hash}. */
  boolean mayHaveHash(int hash, long readRevision) {
    long address = findHead(hashChainHeads, hash, readRevision);
    for (int visitedCount = 0; address >= tailAddress; visitedCount++) {
      ByteBuffer segment = segments[getSegmentIndex(address)];
      int offset = getOffset(address);
      if (segment.getLong(offset) <= readRevision) {
        return false;
      }
      if (segment.getChar(offset + FINGERPRINT_OFFSET) == getFingerprint(hash)
          || visitedCount == MAX_FINGERPRINT_COUNT) {
        return true;
      }
      address -= segment.getInt(offset + HASH_LINK_OFFSET);
    }
    return false;
  }

  /** Returns the newest matching change after {@code readRevision} that has {@code hash}. */
  @Nullable RecentChange findByHash(int space, int hash, long readRevision, PositionFilter filter) {
    long head = findHead(hashChainHeads, hash, readRevision);
    return searchChain(head, HASH_LINK_OFFSET, space, readRevision, filter);
  }

  /** Returns the newest matching change after {@code readRevision} in {@code space}. */
  @Nullable RecentChange findInSpace(int space, long readRevision, PositionFilter filter) {
    long head = findHead(spaceChainHeads, space, readRevision);
    return searchChain(head, SPACE_LINK_OFFSET, space, readRevision, filter);
  }

  @SuppressWarnings("ByteBufferBackingArray") // Segments are heap buffers.
  private @Nullable RecentChange searchChain(
      long head, int linkOffset, int space, long readRevision, PositionFilter filter) {
    long address = head;
    while (address >= tailAddress) {
      ByteBuffer segment = segments[getSegmentIndex(address)];
      int offset = getOffset(address);
      long revision = segment.getLong(offset);
      if (revision <= readRevision) {
        break;
      }
      int start = offset + HEADER_BYTES;
      int end = start + segment.getChar(offset + LENGTH_OFFSET);
      if (segment.getInt(offset + SPACE_OFFSET) == space
          && filter.matches(segment.array(), start, end)) {
        return new RecentChange(space, Arrays.copyOfRange(segment.array(), start, end), revision);
      }
      address -= segment.getInt(offset + linkOffset);
    }
    return null;
  }

  private void truncateChains(long[] heads, int linkOffset, long revision) {
    for (int slot = 0; slot < heads.length; slot += 2) {
      while (heads[slot + 1] > revision) {
        long address = heads[slot];
        if (address >= tailAddress) {
          address -= segments[getSegmentIndex(address)].getInt(getOffset(address) + linkOffset);
        }
        boolean isEvicted = address < tailAddress;
        heads[slot] = isEvicted ? 0 : address;
        heads[slot + 1] =
            isEvicted ? 0 : segments[getSegmentIndex(address)].getLong(getOffset(address));
      }
    }
  }

  /** Reserves contiguous bytes within one segment, evicting the oldest segment if necessary. */
  private long allocateRecord(int recordBytes) {
    int headOffset = getOffset(headAddress);
    boolean hasRoom = headOffset + recordBytes <= allocator.getSegmentBytes();
    long address = hasRoom ? headAddress : headAddress - headOffset + strideBytes;
    if (getOffset(address) == 0) {
      int segmentIndex = getSegmentIndex(address);
      if (segments[segmentIndex] != null) {
        lowerBoundRevision = lastRevisionBySegment[segmentIndex];
        tailAddress += strideBytes;
      }
      if (needsAllocation(segmentIndex)) {
        segments[segmentIndex] = allocator.takeSegment();
        sharedSegments.clear(segmentIndex);
      }
      if (needsAllocation(getSegmentIndex(address + strideBytes))) {
        allocator.prepareSegment();
      }
    }
    headAddress = address + recordBytes;
    return address;
  }

  private boolean needsAllocation(int segmentIndex) {
    return segments[segmentIndex] == null || sharedSegments.get(segmentIndex);
  }

  /** Makes the record at {@code address} the head of a chain and returns its link. */
  private static int pushHead(long[] heads, int hash, long address, long revision) {
    int slot = getSlot(heads, hash);
    long distance = address - heads[slot];
    heads[slot] = address;
    heads[slot + 1] = revision;
    return (int) Math.min(distance, Integer.MAX_VALUE);
  }

  private static long findHead(long[] heads, int hash, long readRevision) {
    int slot = getSlot(heads, hash);
    return heads[slot + 1] > readRevision ? heads[slot] : 0;
  }

  /** Returns the bits of {@code hash} that are least likely to select its chain. */
  private static char getFingerprint(int hash) {
    return (char) (hash >>> Character.SIZE);
  }

  private static int getSlot(long[] heads, int hash) {
    return (hash << 1) & (heads.length - 1);
  }

  private int getSegmentIndex(long address) {
    return (int) (address >>> Integer.numberOfTrailingZeros(strideBytes)) & (segments.length - 1);
  }

  private int getOffset(long address) {
    return (int) address & (strideBytes - 1);
  }
}
