package io.revmirror.engine.tree;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Assembles a {@link Leaf} from members appended in order. Reusable. */
final class LeafBuilder {
  private static final VarHandle ROW_ID =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  /** Bounds the payload of two merged leaves. */
  private static final int MAX_PAYLOAD_BYTES = 2 * Leaf.MAX_BYTES;

  private final BlockAllocator allocator;
  private final byte[] payload = new byte[MAX_PAYLOAD_BYTES];
  private final int[] firstRanks = new int[MAX_PAYLOAD_BYTES / Integer.BYTES];
  private final int[] keyOffsets = new int[MAX_PAYLOAD_BYTES / Integer.BYTES];
  private byte[] keys = new byte[Leaf.MAX_BYTES];
  private int entryCount;
  private int memberCount;
  private int keyBytes;
  private int payloadBytes;

  LeafBuilder(BlockAllocator allocator) {
    this.allocator = allocator;
  }

  LeafBuilder appendMember(byte[] buffer, int indexKeyOffset, int indexKeyLength, int rowId) {
    int indexKeyEnd = indexKeyOffset + indexKeyLength;
    if (entryCount == 0
        || !Arrays.equals(
            keys, getLastKeyOffset(), keyBytes, buffer, indexKeyOffset, indexKeyEnd)) {
      appendEntry(buffer, indexKeyOffset, indexKeyLength);
    }
    return appendRowId(rowId);
  }

  /** Appends a member with the index key of the previous one. */
  LeafBuilder appendRowId(int rowId) {
    ROW_ID.set(payload, payloadBytes, rowId);
    payloadBytes += Integer.BYTES;
    memberCount++;
    return this;
  }

  /** Appends all members of {@code leaf}, without their {@link CriticalBits}. */
  LeafBuilder appendLeaf(long leaf) {
    int offset = payloadBytes;
    appendMembers(leaf, 0, Leaf.getMemberCount(leaf));
    int rowIdShift = Leaf.getRowIdShift(leaf);
    for (; offset < payloadBytes; offset += Integer.BYTES) {
      ROW_ID.set(payload, offset, (int) ROW_ID.get(payload, offset) >>> rowIdShift);
    }
    return this;
  }

  /** Returns a leaf with a range of the members of {@code leaf}. The builder must be empty. */
  long copyMembers(long leaf, int fromRank, int toRank, long firstEpoch) {
    appendMembers(leaf, fromRank, toRank);
    long copy = buildLeaf(firstEpoch);
    TreeNode.setWindowOffset(copy, TreeNode.getWindowOffset(leaf));
    return copy;
  }

  private void appendMembers(long leaf, int fromRank, int toRank) {
    if (fromRank == toRank) {
      return;
    }
    copyEntries(
        leaf, findFirstNewRun(leaf, fromRank), Leaf.findRunByRank(leaf, toRank - 1) + 1, fromRank);
    memberCount += toRank - fromRank;
    int length = (toRank - fromRank) * Integer.BYTES;
    NativeMemory.copyToArray(
        leaf + Leaf.getMemberOffset(leaf, fromRank), payload, payloadBytes, length);
    payloadBytes += length;
  }

  int getMemberCount() {
    return memberCount;
  }

  int getSizeBytes() {
    return Leaf.getEntryOffset(entryCount + 1) + keyBytes + payloadBytes;
  }

  /** Allocates the leaf and resets this builder. */
  long buildLeaf(long firstEpoch) {
    long leaf = allocator.allocateCacheLines(getSizeBytes());
    int keysOffset = Leaf.getEntryOffset(entryCount + 1);
    TreeNode.setHeader(leaf, firstEpoch, 0, entryCount);
    firstRanks[entryCount] = memberCount;
    keyOffsets[entryCount] = keyBytes;
    for (int entry = 0; entry <= entryCount; entry++) {
      Leaf.setEntry(leaf, entry, firstRanks[entry], keysOffset + keyOffsets[entry]);
    }
    NativeMemory.copyFromArray(keys, 0, leaf + keysOffset, keyBytes);
    NativeMemory.copyFromArray(payload, 0, leaf + keysOffset + keyBytes, payloadBytes);
    entryCount = 0;
    memberCount = 0;
    keyBytes = 0;
    payloadBytes = 0;
    return leaf;
  }

  /** Returns the run at {@code rank}, or the next if it continues the last appended run. */
  private int findFirstNewRun(long leaf, int rank) {
    int entry = Leaf.findRunByRank(leaf, rank);
    if (entryCount == 0) {
      return entry;
    }
    int offset = getLastKeyOffset();
    return Leaf.compareKey(leaf, entry, keys, offset, keyBytes - offset) == 0 ? entry + 1 : entry;
  }

  private void copyEntries(long leaf, int fromEntry, int toEntry, int fromRank) {
    int sourceOffset = Leaf.getKeyOffset(leaf, fromEntry);
    for (int entry = fromEntry; entry < toEntry; entry++) {
      firstRanks[entryCount] = memberCount + Math.max(0, Leaf.getFirstRank(leaf, entry) - fromRank);
      keyOffsets[entryCount++] = keyBytes + Leaf.getKeyOffset(leaf, entry) - sourceOffset;
    }
    int length = Leaf.getKeyOffset(leaf, toEntry) - sourceOffset;
    reserveKeyBytes(length);
    NativeMemory.copyToArray(leaf + sourceOffset, keys, keyBytes, length);
    keyBytes += length;
  }

  private void appendEntry(byte[] buffer, int offset, int length) {
    firstRanks[entryCount] = memberCount;
    keyOffsets[entryCount++] = keyBytes;
    reserveKeyBytes(length);
    System.arraycopy(buffer, offset, keys, keyBytes, length);
    keyBytes += length;
  }

  private int getLastKeyOffset() {
    return keyOffsets[entryCount - 1];
  }

  private void reserveKeyBytes(int length) {
    if (keyBytes + length > keys.length) {
      keys = Arrays.copyOf(keys, 2 * (keyBytes + length));
    }
  }
}
