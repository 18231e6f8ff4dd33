package io.revmirror.engine.tree;

import io.revmirror.engine.row.RowIdTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Warms the paths of several upcoming edits, one level at a time, so that their cache misses
 * overlap. It ends at the last row of each run, which an insertion in key order compares first.
 */
public final class TreePrefetcher {
  /** With fewer paths, repeating the searches costs more than the overlap saves. */
  private static final int MIN_PATH_COUNT = 3;

  private final RowIdTable rowIds;
  private final List<Position> positions = new ArrayList<>();
  private final long[] nodes;
  private final int[] heights;
  private final boolean[] isInsertion;
  private final int[] lastRowIds;

  public TreePrefetcher(RowIdTable rowIds, int maxPathCount) {
    this.rowIds = rowIds;
    nodes = new long[maxPathCount];
    heights = new int[maxPathCount];
    isInsertion = new boolean[maxPathCount];
    lastRowIds = new int[maxPathCount];
  }

  /** The tree must not change until {@link #prefetchPaths}. */
  public void addPath(long root, Position position, boolean insertsMember) {
    int path = positions.size();
    nodes[path] = root;
    heights[path] = TreeNode.getHeight(root);
    isInsertion[path] = insertsMember;
    positions.add(position);
  }

  /** Prefetches and then discards the added paths. */
  public void prefetchPaths() {
    if (positions.size() >= MIN_PATH_COUNT) {
      int maxHeight = 0;
      for (int path = 0; path < positions.size(); path++) {
        maxHeight = Math.max(maxHeight, heights[path]);
      }
      for (int height = maxHeight; height > 0; height--) {
        descendFrom(height);
      }
      prefetchRunEnds();
    }
    positions.clear();
  }

  private void descendFrom(int height) {
    for (int path = 0; path < positions.size(); path++) {
      if (heights[path] >= height) {
        int entry = TreeSearch.findChildEntry(nodes[path], positions.get(path));
        nodes[path] = TreeNode.getChild(nodes[path], entry);
      }
    }
    for (int path = 0; path < positions.size(); path++) {
      TreeNode.prefetchNode(nodes[path], height - 1);
    }
  }

  private void prefetchRunEnds() {
    int rowCount = 0;
    for (int path = 0; path < positions.size(); path++) {
      long leaf = nodes[path];
      int run = isInsertion[path] ? TreeSearch.findRun(leaf, positions.get(path)) : -1;
      if (run >= 0) {
        lastRowIds[rowCount++] = TreeNode.getRowId(leaf, TreeNode.getFirstRank(leaf, run + 1) - 1);
      }
    }
    rowIds.prefetchKeys(lastRowIds, rowCount);
  }
}
