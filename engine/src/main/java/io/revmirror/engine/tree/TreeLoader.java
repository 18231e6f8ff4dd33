package io.revmirror.engine.tree;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.row.RowIdTable;
import java.util.stream.LongStream;

/** Builds a tree bottom up from sorted members. Nodes are left with room for later insertions. */
public final class TreeLoader {
  /** The row id that reaches this size still fits in seven cache lines, with the block header. */
  private static final int LEAF_BYTES =
      Leaf.MAX_BYTES * 7 / 8 - BlockAllocator.HEADER_BYTES - (Integer.BYTES - 1);

  private static final int CHILD_COUNT = Branch.MAX_CHILD_COUNT * 7 / 8;
  private static final long FIRST_EPOCH = 0;
  private static final byte[] EMPTY_INDEX_KEY = new byte[0];

  private final LeafBuilder builder;
  private final BranchBuilder branchBuilder;
  private byte[] lastIndexKey = EMPTY_INDEX_KEY;
  private LongStream.Builder leaves = LongStream.builder();

  public TreeLoader(BlockAllocator allocator) {
    builder = new LeafBuilder(allocator);
    branchBuilder = new BranchBuilder(allocator);
  }

  /** Appends consecutive row ids as members with an empty index key. */
  public void appendRows(int firstRowId, int count) {
    for (int index = 0; index < count; index++) {
      appendMember(EMPTY_INDEX_KEY, firstRowId + index);
    }
  }

  /** Passing the same unmodified {@code indexKey} again saves comparing it. */
  @SuppressWarnings("ReferenceEquality")
  public void appendMember(byte[] indexKey, int rowId) {
    if (indexKey == lastIndexKey && builder.getMemberCount() > 0) {
      builder.appendRowId(rowId);
    } else {
      builder.appendMember(indexKey, 0, indexKey.length, rowId);
      lastIndexKey = indexKey;
    }
    if (builder.getSizeBytes() >= LEAF_BYTES
        && builder.getMemberCount() >= Leaf.MIN_MEMBERS_TO_SPLIT / 2) {
      leaves.add(builder.buildLeaf(FIRST_EPOCH));
    }
  }

  /** Returns the leaves of the members appended since the previous call. */
  public long[] finishLeaves() {
    if (builder.getMemberCount() > 0) {
      leaves.add(builder.buildLeaf(FIRST_EPOCH));
    }
    long[] result = leaves.build().toArray();
    leaves = LongStream.builder();
    return result;
  }

  /** Returns the root of a tree over {@code sortedLeaves}, whose rows must all be loaded. */
  public long buildTree(long[] sortedLeaves, RowIdTable rowIds) {
    if (sortedLeaves.length == 0) {
      return builder.buildLeaf(FIRST_EPOCH);
    }
    long[] nodes = sortedLeaves;
    while (nodes.length > 1) {
      nodes = buildParents(nodes, rowIds);
    }
    return nodes[0];
  }

  /** Distributes {@code children} evenly, so that every parent has at least two. */
  private long[] buildParents(long[] children, RowIdTable rowIds) {
    int height = TreeNode.getHeight(children[0]) + 1;
    long[] parents = new long[Math.ceilDiv(children.length, CHILD_COUNT)];
    int childIndex = 0;
    for (int parentIndex = 0; parentIndex < parents.length; parentIndex++) {
      int endIndex = (int) ((parentIndex + 1L) * children.length / parents.length);
      if (height == 1) {
        prefetchBoundaryKeys(children, childIndex, endIndex, rowIds);
      }
      for (; childIndex < endIndex; childIndex++) {
        branchBuilder.appendChild(
            computeLowerBound(children, childIndex, rowIds), children[childIndex]);
      }
      parents[parentIndex] = branchBuilder.buildBranch(height, FIRST_EPOCH);
    }
    return parents;
  }

  /** Overlaps the misses for the first and last row of each leaf, which separators compare. */
  private static void prefetchBoundaryKeys(long[] leaves, int from, int to, RowIdTable rowIds) {
    long[] boundaryRowIds = new long[2 * (to - from)];
    for (int index = 0; index < boundaryRowIds.length; index += 2) {
      long leaf = leaves[from + index / 2];
      boundaryRowIds[index] = Leaf.getRowId(leaf, 0);
      boundaryRowIds[index + 1] = Leaf.getRowId(leaf, Leaf.getMemberCount(leaf) - 1);
    }
    rowIds.prefetchKeys(boundaryRowIds, boundaryRowIds.length);
  }

  private static byte[] computeLowerBound(long[] nodes, int index, RowIdTable rowIds) {
    if (index == 0) {
      return new byte[0];
    }
    long left = nodes[index - 1];
    long right = nodes[index];
    while (!TreeNode.isLeaf(left)) {
      left = Branch.getChild(left, TreeNode.getEntryCount(left) - 1);
      right = Branch.getChild(right, 0);
    }
    return TreeSearch.computeSeparator(left, right, rowIds);
  }
}
