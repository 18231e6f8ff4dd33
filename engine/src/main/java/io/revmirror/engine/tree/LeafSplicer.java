package io.revmirror.engine.tree;

import static io.revmirror.engine.memory.NativeMemory.getInt;
import static io.revmirror.engine.memory.NativeMemory.putInt;
import static io.revmirror.engine.tree.Leaf.ENTRY_BYTES;

import io.revmirror.engine.memory.NativeMemory;

/**
 * Adds one member to a leaf, or removes one, by copying the bytes around it. Each method returns an
 * unpublished leaf, and discards its argument unless it returns that.
 */
final class LeafSplicer {
  private final NodeStore nodes;

  LeafSplicer(NodeStore nodes) {
    this.nodes = nodes;
  }

  /** Inserts {@code rowId} at the result of a finished {@code search} of {@code run}. */
  long insertIntoRun(long leaf, int run, RunSearch search, int rowId) {
    // The leaf is read first, because it may be edited in place, and a copy is not cached yet.
    int rank = search.getRank();
    int memberOffset = Leaf.getMemberOffset(leaf, rank);
    if (!search.fitsWindow() || !CriticalBits.canAnnotate(rowId)) {
      return setPlainMember(resizeRun(leaf, run, rank, 1), memberOffset, rowId);
    }
    int criticalBit = search.getCriticalBit();
    if (!search.isCloserToSuccessor()) {
      long target = resizeRun(leaf, run, rank, 1);
      putInt(target + memberOffset, CriticalBits.encodeMember(rowId, criticalBit));
      return target;
    }
    int successor = getInt(leaf + memberOffset);
    int inheritedBit = CriticalBits.getCriticalBit(Leaf.getPayloadAddress(leaf), rank);
    long target = resizeRun(leaf, run, rank, 1);
    putInt(target + memberOffset, CriticalBits.encodeMember(rowId, inheritedBit));
    putInt(
        target + memberOffset + Integer.BYTES,
        CriticalBits.replaceCriticalBit(successor, criticalBit));
    return target;
  }

  /** Inserts a run that consists of the member of {@code edit}, before {@code run}. */
  long insertRun(long leaf, int run, TreeEdit edit) {
    long target = resizeEntries(leaf, run, edit.indexKeyLength, 1);
    NativeMemory.copyFromArray(
        edit.position.buffer, 0, target + Leaf.getKeyOffset(target, run), edit.indexKeyLength);
    int memberOffset = Leaf.getMemberOffset(target, Leaf.getFirstRank(target, run));
    if (!CriticalBits.canAnnotate(edit.rowId)) {
      return setPlainMember(target, memberOffset, edit.rowId);
    }
    putInt(target + memberOffset, edit.rowId << Leaf.getRowIdShift(target));
    return target;
  }

  long removeMember(long leaf, int run, int rank) {
    int runEndRank = Leaf.getFirstRank(leaf, run + 1);
    if (runEndRank - Leaf.getFirstRank(leaf, run) == 1) {
      return resizeEntries(leaf, run, Leaf.getKeyLength(leaf, run), -1);
    }
    if (rank + 1 == runEndRank || TreeNode.getWindowOffset(leaf) == CriticalBits.NO_WINDOW) {
      return resizeRun(leaf, run, rank, -1);
    }
    long payload = Leaf.getPayloadAddress(leaf);
    int criticalBit =
        Math.max(
            CriticalBits.getCriticalBit(payload, rank),
            CriticalBits.getCriticalBit(payload, rank + 1));
    int successor = CriticalBits.replaceCriticalBit(Leaf.getMember(leaf, rank + 1), criticalBit);
    int memberOffset = Leaf.getMemberOffset(leaf, rank);
    long target = resizeRun(leaf, run, rank, -1);
    putInt(target + memberOffset, successor);
    return target;
  }

  private static long setPlainMember(long leaf, int memberOffset, int rowId) {
    if (TreeNode.getWindowOffset(leaf) != CriticalBits.NO_WINDOW) {
      CriticalBits.removeAnnotations(leaf);
    }
    putInt(leaf + memberOffset, rowId);
    return leaf;
  }

  /** Opens a gap for a member if {@code delta} is 1, and removes the member if it is -1. */
  private long resizeRun(long leaf, int run, int rank, int delta) {
    int sizeBytes = Leaf.getSizeBytes(leaf);
    int shiftBytes = delta * Integer.BYTES;
    int memberOffset = Leaf.getMemberOffset(leaf, rank);
    long target = leaf;
    if (!nodes.canResizeInPlace(leaf, sizeBytes + shiftBytes)) {
      target = nodes.copyStart(leaf, memberOffset, sizeBytes + shiftBytes);
    }
    copyRange(leaf, memberOffset - Math.min(0, shiftBytes), sizeBytes, target + shiftBytes);
    Leaf.copyEntries(leaf, run + 1, TreeNode.getEntryCount(leaf) + 1, target, delta, 0);
    if (target != leaf) {
      nodes.discardBlock(leaf);
    }
    return target;
  }

  /** Like {@link #resizeRun}, for a run of one member together with its entry and its key. */
  private long resizeEntries(long leaf, int run, int keyLength, int delta) {
    int removedCount = delta < 0 ? 1 : 0;
    int runCount = TreeNode.getEntryCount(leaf);
    int sizeBytes = Leaf.getSizeBytes(leaf);
    int keyOffset = Leaf.getKeyOffset(leaf, run);
    int memberOffset = Leaf.getMemberOffset(leaf, Leaf.getFirstRank(leaf, run));
    // How far the bytes move that follow the entry, the key and the member.
    int entryShift = delta * ENTRY_BYTES;
    int keyShift = entryShift + delta * keyLength;
    int memberShift = keyShift + delta * Integer.BYTES;

    long target = nodes.allocateLeaf(sizeBytes + memberShift, runCount + delta);
    TreeNode.setWindowOffset(target, TreeNode.getWindowOffset(leaf));
    Leaf.copyEntries(leaf, 0, run + 1 - removedCount, target, 0, entryShift);
    Leaf.copyEntries(leaf, run + removedCount, runCount + 1, target + entryShift, delta, keyShift);
    copyRange(leaf, Leaf.getKeyOffset(leaf, 0), keyOffset, target + entryShift);
    copyRange(leaf, keyOffset + removedCount * keyLength, memberOffset, target + keyShift);
    copyRange(leaf, memberOffset + removedCount * Integer.BYTES, sizeBytes, target + memberShift);
    nodes.discardBlock(leaf);
    return target;
  }

  private static void copyRange(long source, int fromOffset, int toOffset, long target) {
    NativeMemory.copyBytes(source + fromOffset, target + fromOffset, toOffset - fromOffset);
  }
}
