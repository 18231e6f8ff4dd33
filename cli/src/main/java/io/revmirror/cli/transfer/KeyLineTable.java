package io.revmirror.cli.transfer;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The first line of each key of an import, in 16 to 32 bytes of native memory for each key.
 *
 * <p>It compares 72-bit hashes, so it never misses a repeated key. It takes two different keys for
 * equal in one of 20 million imports of 20 million rows, and each run has another seed.
 */
final class KeyLineTable implements AutoCloseable {
  /** Partitions grow separately, so that only a small part of the table exists twice. */
  private static final int PARTITION_COUNT = 256;

  private final Hasher128 hasher = Hashing.xxh3_128(ThreadLocalRandom.current().nextLong());
  private final Partition[] partitions = new Partition[PARTITION_COUNT];

  KeyLineTable() {
    Arrays.setAll(partitions, _ -> new Partition(16));
  }

  /** Returns the line of an equal key, or else adds this one and returns 0. */
  long putIfAbsent(byte[] key, long lineNumber) {
    HashValue128 hash = hasher.hashBytesTo128Bits(key);
    int index = (int) hash.getMostSignificantBits() & (PARTITION_COUNT - 1);
    if (partitions[index].isFull()) {
      partitions[index] = partitions[index].moveToLargerPartition();
    }
    return partitions[index].putIfAbsent(
        hash.getLeastSignificantBits(), Math.clamp(lineNumber, 1, Integer.MAX_VALUE));
  }

  @Override
  public void close() {
    for (Partition partition : partitions) {
      partition.arena.close();
    }
  }

  /** A hash table with linear probing. A slot has a hash and a line, which is 0 if it is free. */
  private static final class Partition {
    private static final int SLOT_BYTES = Long.BYTES + Integer.BYTES;

    private final Arena arena = Arena.ofConfined();
    private final MemorySegment slots;
    private final long slotCount;
    private long keyCount;

    /** {@code slotCount} is a power of two. */
    Partition(long slotCount) {
      this.slotCount = slotCount;
      slots = arena.allocate(slotCount * SLOT_BYTES);
    }

    boolean isFull() {
      return 4 * keyCount >= 3 * slotCount;
    }

    int putIfAbsent(long hash, int lineNumber) {
      long slot = hash & (slotCount - 1);
      for (; getLine(slot) != 0; slot = (slot + 1) & (slotCount - 1)) {
        if (getHash(slot) == hash) {
          return getLine(slot);
        }
      }
      slots.set(JAVA_LONG_UNALIGNED, slot * SLOT_BYTES, hash);
      slots.set(JAVA_INT_UNALIGNED, slot * SLOT_BYTES + Long.BYTES, lineNumber);
      keyCount++;
      return 0;
    }

    Partition moveToLargerPartition() {
      Partition larger = new Partition(2 * slotCount);
      for (long slot = 0; slot < slotCount; slot++) {
        if (getLine(slot) != 0) {
          larger.putIfAbsent(getHash(slot), getLine(slot));
        }
      }
      arena.close();
      return larger;
    }

    private long getHash(long slot) {
      return slots.get(JAVA_LONG_UNALIGNED, slot * SLOT_BYTES);
    }

    private int getLine(long slot) {
      return slots.get(JAVA_INT_UNALIGNED, slot * SLOT_BYTES + Long.BYTES);
    }
  }
}
