package io.revmirror.engine.tree;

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

  long insertIntoRun(long leaf, int run, int rank, int rowId) {
    long target = resizeRun(leaf, run, rank, 1);
    Leaf.setRowId(target, rank, rowId);
    return target;
  }

  /** Inserts a run that consists of the member of {@code edit}, before {@code run}. */
  long insertRun(long leaf, int run, TreeEdit edit) {
    long target = resizeEntries(leaf, run, edit.indexKeyLength, 1);
    NativeMemory.copyFromArray(
        edit.position.buffer, 0, target + Leaf.getKeyOffset(target, run), edit.indexKeyLength);
    Leaf.setRowId(target, Leaf.getFirstRank(target, run), edit.rowId);
    return target;
  }

  long removeMember(long leaf, int run, int rank) {
    return Leaf.getFirstRank(leaf, run + 1) - Leaf.getFirstRank(leaf, run) > 1
        ? resizeRun(leaf, run, rank, -1)
        : resizeEntries(leaf, run, Leaf.getKeyLength(leaf, run), -1);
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
