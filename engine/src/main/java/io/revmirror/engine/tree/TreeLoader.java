package io.revmirror.engine.tree;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.row.RowIdTable;
import java.util.stream.LongStream;

/** Builds a tree bottom up from sorted members. Nodes are left with room for later insertions. */
public final class TreeLoader {
  private static final int LEAF_BYTES = TreeNode.MAX_LEAF_BYTES * 7 / 8;
  private static final int CHILD_COUNT = TreeNode.MAX_CHILD_COUNT * 7 / 8;
  private static final long FIRST_EPOCH = 0;

  private final NodeBuilder builder;
  private LongStream.Builder leaves = LongStream.builder();

  public TreeLoader(BlockAllocator allocator) {
    builder = new NodeBuilder(allocator);
  }

  public void appendMember(byte[] indexKey, int rowId) {
    builder.appendMember(indexKey, 0, indexKey.length, rowId);
    if (builder.getSizeBytes() >= LEAF_BYTES
        && builder.getMemberCount() >= TreeNode.MIN_MEMBERS_TO_SPLIT / 2) {
      leaves.add(builder.buildNode(0, FIRST_EPOCH));
    }
  }

  /** Returns the leaves of the members appended since the previous call. */
  public long[] finishLeaves() {
    if (builder.getMemberCount() > 0) {
      leaves.add(builder.buildNode(0, FIRST_EPOCH));
    }
    long[] result = leaves.build().toArray();
    leaves = LongStream.builder();
    return result;
  }

  /** Returns the root of a tree over {@code sortedLeaves}, whose rows must all be loaded. */
  public long buildTree(long[] sortedLeaves, RowIdTable rowIds) {
    if (sortedLeaves.length == 0) {
      return builder.buildNode(0, FIRST_EPOCH);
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
      long endIndex = (parentIndex + 1L) * children.length / parents.length;
      for (; childIndex < endIndex; childIndex++) {
        builder.appendChild(computeLowerBound(children, childIndex, rowIds), children[childIndex]);
      }
      parents[parentIndex] = builder.buildNode(height, FIRST_EPOCH);
    }
    return parents;
  }

  private static byte[] computeLowerBound(long[] nodes, int index, RowIdTable rowIds) {
    if (index == 0) {
      return new byte[0];
    }
    return TreeNode.isLeaf(nodes[index])
        ? TreeSearch.computeSeparator(nodes[index - 1], nodes[index], rowIds)
        : TreeNode.copyKey(nodes[index], 0);
  }
}
