package io.revmirror.engine.row;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.reclaim.GarbageKind;
import io.revmirror.engine.reclaim.Reclaimer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * Maps a key to the newest version of its row. One writer, any number of readers.
 *
 * <p>This is extendible hashing: the low bits of the hash select a {@link HashSegment} through a
 * small directory, and the table grows by replacing one segment at a time. A replaced segment is
 * never written again. A reader still probing it pinned its epoch before the replacement, so the
 * segment holds every version that the reader may see, and none of them has been freed.
 */
public final class RowHashTable {
  /** The seed keeps writers from choosing colliding keys. It affects only the memory layout. */
  private static final Hasher64 HASHER = Hashing.komihash5_0(new SecureRandom().nextLong());

  private static final VarHandle DIRECTORY_ENTRY =
      MethodHandles.arrayElementVarHandle(long[].class);
  private static final int REHASH_BATCH_SIZE = 64;
  private static final int MAX_USED_SLOTS = HashSegment.SLOT_COUNT * 82 / 100;

  /** A full segment with fewer entries is only cleared of its removal markers. */
  private static final int MIN_ENTRIES_TO_SPLIT = HashSegment.SLOT_COUNT * 72 / 100;

  private final BlockAllocator allocator;
  private final Reclaimer reclaimer;
  private volatile long[] directory;

  /** Creates a table that holds {@code expectedRowCount} keys without growing. */
  public RowHashTable(BlockAllocator allocator, Reclaimer reclaimer, int expectedRowCount) {
    this.allocator = allocator;
    this.reclaimer = reclaimer;
    int depth =
        Integer.SIZE - Integer.numberOfLeadingZeros(expectedRowCount / MIN_ENTRIES_TO_SPLIT);
    long[] segments = new long[1 << depth];
    Arrays.setAll(segments, _ -> HashSegment.createSegment(allocator, depth));
    directory = segments;
  }

  public static long hashKey(byte[] buffer, int offset, int length) {
    return HASHER.hashBytesToLong(buffer, offset, length);
  }

  /** Returns the newest version of the key, which may be a tombstone, or NULL. */
  public long findNewestVersion(long hash, byte[] buffer, int offset, int length) {
    return HashSegment.findVersion(getSegment(hash), hash, buffer, offset, length);
  }

  /**
   * Prefetches the slots of {@code hashCount} hashes, and then the versions whose tags match.
   *
   * @param versions receives the version for each hash, or NULL
   */
  public void prefetchVersions(long[] hashes, int hashCount, long[] versions) {
    for (int index = 0; index < hashCount; index++) {
      prefetchSlot(hashes[index]);
    }
    for (int index = 0; index < hashCount; index++) {
      versions[index] = HashSegment.findCandidateVersion(getSegment(hashes[index]), hashes[index]);
    }
    for (int index = 0; index < hashCount; index++) {
      if (versions[index] != NativeMemory.NULL) {
        RowVersion.prefetchVersion(versions[index]);
      }
    }
  }

  public void prefetchSlot(long hash) {
    HashSegment.prefetchSlot(getSegment(hash), hash);
  }

  /** Adds the first version of a key. */
  public void insertVersion(long hash, long version) {
    while (HashSegment.getUsedSlotCount(getSegment(hash)) >= MAX_USED_SLOTS) {
      replaceSegment(hash);
    }
    HashSegment.insertEntry(getSegment(hash), HashSegment.createEntry(hash, version));
  }

  public void replaceVersion(long hash, long oldVersion, long newVersion) {
    HashSegment.replaceEntry(
        getSegment(hash),
        HashSegment.createEntry(hash, oldVersion),
        HashSegment.createEntry(hash, newVersion));
  }

  public void removeVersion(long hash, long version) {
    HashSegment.removeEntry(getSegment(hash), HashSegment.createEntry(hash, version));
  }

  /**
   * Adds one of the expected rows, from any thread; {@link #finishLoad} must follow the last.
   *
   * @return false if the segment is full, which distinct keys do not cause
   */
  public boolean tryLoadVersion(long hash, long version) {
    return HashSegment.tryInsertConcurrently(
        getSegment(hash), HashSegment.createEntry(hash, version));
  }

  public void finishLoad() {
    for (long segment : directory) {
      HashSegment.recountUsedSlots(segment);
    }
  }

  private long getSegment(long hash) {
    long[] segments = directory;
    return (long) DIRECTORY_ENTRY.getAcquire(segments, (int) hash & (segments.length - 1));
  }

  private void replaceSegment(long hash) {
    long segment = getSegment(hash);
    int depth = HashSegment.getDepth(segment);
    int hashSuffix = (int) hash & ((1 << depth) - 1);
    long[] entries = HashSegment.copyEntries(segment);
    if (entries.length >= MIN_ENTRIES_TO_SPLIT) {
      splitSegment(entries, depth, hashSuffix);
    } else {
      long replacement = HashSegment.createSegment(allocator, depth);
      for (long entry : entries) {
        HashSegment.insertEntry(replacement, entry);
      }
      publishSegment(replacement, hashSuffix);
    }
    reclaimer.retireBlock(GarbageKind.HASH_SEGMENT, segment);
  }

  private void splitSegment(long[] entries, int depth, int hashSuffix) {
    int splitBit = 1 << depth;
    long[] halves = {
      HashSegment.createSegment(allocator, depth + 1),
      HashSegment.createSegment(allocator, depth + 1)
    };
    for (int from = 0; from < entries.length; from += REHASH_BATCH_SIZE) {
      rehashEntries(
          entries, from, Math.min(entries.length, from + REHASH_BATCH_SIZE), halves, depth);
    }
    long[] segments = directory;
    if (splitBit == segments.length) {
      long[] doubled = Arrays.copyOf(segments, 2 * splitBit);
      System.arraycopy(segments, 0, doubled, splitBit, splitBit);
      directory = doubled;
    }
    publishSegment(halves[0], hashSuffix);
    publishSegment(halves[1], hashSuffix | splitBit);
  }

  /** Slots do not hold the hash bit that splits a segment, so each row's key is read again. */
  private static void rehashEntries(long[] entries, int from, int to, long[] halves, int depth) {
    for (int index = from; index < to; index++) {
      RowVersion.prefetchKey(HashSegment.getVersion(entries[index]));
    }
    for (int index = from; index < to; index++) {
      byte[] key = RowVersion.copyKey(HashSegment.getVersion(entries[index]));
      HashSegment.insertEntry(
          halves[(int) (hashKey(key, 0, key.length) >>> depth) & 1], entries[index]);
    }
  }

  private void publishSegment(long segment, int hashSuffix) {
    long[] segments = directory;
    int stride = 1 << HashSegment.getDepth(segment);
    for (int index = hashSuffix; index < segments.length; index += stride) {
      DIRECTORY_ENTRY.setRelease(segments, index, segment);
    }
  }
}
