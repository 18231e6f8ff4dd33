package io.revmirror.engine.tree;

import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.row.RowIdTable;
import org.jspecify.annotations.Nullable;

/** Iterates over a range of a tree's members in either direction, without reading their rows. */
public final class TreeCursor {
  private static final byte[] EMPTY_KEY = new byte[0];

  /** A scan this short usually ends in its first leaf, and needs no path to its range's end. */
  private static final int MAX_SINGLE_LEAF_LIMIT = 32;

  /** The lowest node that contains the range. All ranks are relative to it. */
  private final long subtree;

  private final int step;
  private int remainingCount;
  private int rank;

  private long leaf;
  private long leafPayload;
  private int rowIdShift;
  private int leafStartRank;
  private int leafEndRank;

  private long prefetchedTable = NativeMemory.NULL;
  private int prefetchedEntryBytes;

  private byte[] indexKey = EMPTY_KEY;
  private int runStartRank;
  private int runEndRank;

  private TreeCursor(long subtree, int fromRank, int toRank, boolean reverse) {
    this.subtree = subtree;
    this.step = reverse ? -1 : 1;
    this.remainingCount = Math.max(0, toRank - fromRank);
    this.rank = reverse ? toRank : fromRank - 1;
  }

  /** Returns a forward cursor over the members from {@code fromRank} on. */
  public static TreeCursor openAtRank(long root, int fromRank) {
    return new TreeCursor(root, fromRank, TreeNode.getMemberCount(root), false);
  }

  /**
   * Returns a cursor over {@code range}, which may end once it has passed {@code limit} members.
   */
  public static TreeCursor openRange(
      long root, KeyRange range, boolean reverse, long limit, RowIdTable rowIds) {
    Position from = Position.of(range.from());
    byte[] toExclusive = range.toExclusive();
    Position to = toExclusive == null ? null : Position.of(toExclusive);
    if (!reverse && limit <= MAX_SINGLE_LEAF_LIMIT) {
      long leaf = TreeSearch.findLeaf(root, from);
      int fromRank = TreeSearch.countLeafMembersBelow(leaf, from, rowIds);
      int toRank = findEndRank(leaf, to, rowIds);
      if (toRank < Leaf.getMemberCount(leaf) || toRank - fromRank >= limit) {
        return new TreeCursor(leaf, fromRank, toRank, false);
      }
    }
    long subtree = to == null ? root : findCommonSubtree(root, from, to);
    int fromRank = TreeSearch.countMembersBelow(subtree, from, rowIds);
    return new TreeCursor(subtree, fromRank, findEndRank(subtree, to, rowIds), reverse);
  }

  /** On entering each leaf, prefetches its rows' entries of {@code table}, an array by row id. */
  public TreeCursor enablePrefetching(long table, int entryBytes) {
    prefetchedTable = table;
    prefetchedEntryBytes = entryBytes;
    return this;
  }

  public int getRemainingCount() {
    return remainingCount;
  }

  /** Moves to the next member, which must exist, and returns its row id. */
  public int nextRowId() {
    remainingCount--;
    rank += step;
    if (rank < leafStartRank || rank >= leafEndRank) {
      seekLeaf();
    }
    return NativeMemory.getInt(leafPayload + (long) (rank - leafStartRank) * Integer.BYTES)
        >>> rowIdShift;
  }

  /** Returns the current member's index key. Members of one run share the array. */
  public byte[] getIndexKey() {
    if (rank < runStartRank || rank >= runEndRank) {
      seekRun();
    }
    return indexKey;
  }

  private void seekRun() {
    int run = Leaf.findRunByRank(leaf, rank - leafStartRank);
    runStartRank = leafStartRank + Leaf.getFirstRank(leaf, run);
    runEndRank = leafStartRank + Leaf.getFirstRank(leaf, run + 1);
    indexKey = Leaf.copyKey(leaf, run);
  }

  private void seekLeaf() {
    long node = subtree;
    int startRank = 0;
    while (!TreeNode.isLeaf(node)) {
      int entry = 0;
      for (; rank - startRank >= Branch.getChildMemberCount(node, entry); entry++) {
        startRank += Branch.getChildMemberCount(node, entry);
      }
      node = Branch.loadChild(node, entry);
    }
    leaf = node;
    leafPayload = Leaf.getPayloadAddress(node);
    rowIdShift = Leaf.getRowIdShift(node);
    leafStartRank = startRank;
    leafEndRank = startRank + Leaf.getMemberCount(node);
    if (prefetchedTable != NativeMemory.NULL) {
      prefetchTableEntries();
    }
  }

  private void prefetchTableEntries() {
    for (long index = 0; index < leafEndRank - leafStartRank; index++) {
      int rowId = NativeMemory.getInt(leafPayload + index * Integer.BYTES) >>> rowIdShift;
      NativeMemory.prefetchLine(prefetchedTable + (long) rowId * prefetchedEntryBytes);
    }
  }

  private static int findEndRank(long node, @Nullable Position to, RowIdTable rowIds) {
    return to == null
        ? TreeNode.getMemberCount(node)
        : TreeSearch.countMembersBelow(node, to, rowIds);
  }

  /** Descends once for both bounds, until they are in different children. */
  private static long findCommonSubtree(long root, Position from, Position to) {
    long node = root;
    while (!TreeNode.isLeaf(node)) {
      int entry = Branch.findChildEntry(node, from);
      // Loaded before the test, so that at a fork the misses for both bounds overlap.
      long child = Branch.loadChild(node, entry);
      if (entry + 1 < TreeNode.getEntryCount(node)
          && Separators.compareSeparator(Branch.getSeparators(node), entry, to) < 0) {
        break;
      }
      node = child;
    }
    return node;
  }
}
